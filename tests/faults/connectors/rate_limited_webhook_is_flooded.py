"""A sink slows down for a webhook that replies 429, and its standby adds no calls.

Steps: 2,000 prizes are pending, and a sink has two instances. The webhook confirms 100 calls a second, and replies to any other with
429 and `Retry-After: 1`. With CONTROL=1, it has no limit.
Promises: docs/connectors.md#rate-limits.
Expected: each prize is confirmed once, and there are at most 1.2 calls for each.

Tags: promise
"""

import json
import threading
import time
from collections import Counter
from typing import ClassVar

from connectors_support import Connector, Webhook, WebhookHandler, build_webhook_sink
from fault_steps import IS_CONTROL
from harness import EU_NAMES, FEED_SCHEMA, Cluster, Verdict, require_equal, run_checks, wait_until
from scale_support import encode_tally, load_updates

CALLS_PER_SECOND = 10**9 if IS_CONTROL else 100
PRIZE_COUNT = 2000


class ThrottlingHandler(WebhookHandler):
    call_counts: ClassVar[Counter[int]] = Counter()
    lock = threading.Lock()

    def do_POST(self) -> None:
        event, second = json.loads(self.rfile.read(int(self.headers["Content-Length"]))), int(time.monotonic())
        with self.lock:
            self.call_counts[second] += 1
            is_confirmed = self.call_counts[second] <= CALLS_PER_SECOND
        if is_confirmed:
            self.server.confirmed_events.append((time.monotonic(), event))
        status = b"200 OK" if is_confirmed else b"429 Too Many Requests\r\nRetry-After: 1"
        self.wfile.write(b"HTTP/1.1 %s\r\nContent-Length: 0\r\n\r\n" % status)


def check_calls(cluster: Cluster) -> Verdict:
    cluster.start_regions("eu", schema=FEED_SCHEMA)
    load_updates(cluster.get_address("eu-1"), (encode_tally(b"wins:%d" % index, b"m") for index in range(PRIZE_COUNT)))
    webhook = Webhook(cluster)
    webhook.RequestHandlerClass = ThrottlingHandler
    for name in ("connector-1", "connector-2"):
        Connector(cluster, name, EU_NAMES, build_webhook_sink(webhook.url))
    require_equal(wait_until(lambda: len(set(webhook.list_keys())) == PRIZE_COUNT, 120), True, "delivery of all prizes")
    call_counts, confirmed_count = list(ThrottlingHandler.call_counts.values()), len(webhook.confirmed_events)
    summary = f"{sum(call_counts)} calls for {confirmed_count} confirmed prizes, and up to {max(call_counts)} a second"
    return Verdict(confirmed_count == PRIZE_COUNT and sum(call_counts) <= 1.2 * PRIZE_COUNT, summary)


run_checks(check_calls)
