"""Without a fault, each event causes one call, also if the webhook is slow.

Steps: two instances of a sink have `timeout_ms = 30000`, and the webhook takes 14 s. One event fires. CONTROL=1 starts no standby.
Promises: N15 (without a fault, each event causes one call).
Expected: the webhook gets one call.

Tags: promise
"""

import time

from connectors_support import Connector, Webhook, build_sink
from fault_steps import IS_CONTROL
from harness import EU_NAMES, FEED_SCHEMA, Cluster, Verdict, require_equal, run_checks, wait_until

CALL_SECONDS = 14


def check_call_count(cluster: Cluster) -> Verdict:
    cluster.start_regions("eu", schema=FEED_SCHEMA)
    webhook, calls = Webhook(cluster), []
    webhook.select_status = lambda event: calls.append(event) or time.sleep(CALL_SECONDS) or 200
    config = build_sink(f'webhook = {{ url = "{webhook.url}", timeout_ms = 30000 }}')
    Connector(cluster, "leader", EU_NAMES, config).require_activity()
    if not IS_CONTROL:
        standby = Connector(cluster, "standby", EU_NAMES, config)
        require_equal(wait_until(lambda: "on standby" in standby.read_log(), 20), True, "start of the standby")
    cluster.write_updates("eu-1", ("TALLY", "wins:ada", "match"))
    require_equal(wait_until(webhook.list_keys, 60), True, "delivery of the event")
    return Verdict(len(calls) == 1, f"the webhook got {len(calls)} calls, expected 1")


run_checks(check_call_count)
