"""After an outage of the webhook, a standby does not repeat the leader's calls for new events.

Steps: one event fires. The webhook replies 503 to the leader's calls for it, and recovers with the standby's first call. Then
20 events fire, whose calls take 0.3 s. CONTROL=1 has no outage.
Promises: N15 (without a fault, each event causes one call).
Expected: the webhook gets one call for each of the 20 events.

Tags: promise
"""

import time

from connectors_support import Connector, Webhook, build_webhook_sink
from fault_steps import IS_CONTROL, read_events
from harness import EU_NAMES, FEED_SCHEMA, Cluster, Verdict, require_equal, run_checks, wait_until

FIRST_KEY, LATER_KEYS = "wins:first", {f"wins:{index}" for index in range(20)}
CALL_SECONDS = 0.3


def check_call_count(cluster: Cluster) -> Verdict:
    cluster.start_regions("eu", schema=FEED_SCHEMA)
    # Each instance has its own address of the webhook, which identifies the caller.
    webhooks = leader_webhook, standby_webhook = Webhook(cluster), Webhook(cluster)
    leader_webhook.select_status = lambda event: 200 if IS_CONTROL else 503
    Connector(cluster, "leader", EU_NAMES, build_webhook_sink(leader_webhook.url)).require_activity()
    standby = Connector(cluster, "standby", EU_NAMES, build_webhook_sink(standby_webhook.url))
    require_equal(wait_until(lambda: "on standby" in standby.read_log(), 20), True, "start of the standby")

    def list_keys() -> list[str]:
        return leader_webhook.list_keys() + standby_webhook.list_keys()

    cluster.write_updates("eu-1", ("TALLY", FIRST_KEY, "match"))
    require_equal(wait_until(list_keys, 40), True, "delivery of the first event")
    for webhook in webhooks:
        webhook.select_status = lambda event: time.sleep(CALL_SECONDS) or 200
    cluster.write_updates("eu-1", *(("TALLY", key, "match") for key in LATER_KEYS))
    is_delivered = wait_until(lambda: read_events(cluster, "eu-1", "prize", "payer") == [], 30)
    require_equal(is_delivered and LATER_KEYS.issubset(list_keys()), True, "delivery of the later events")
    time.sleep(3 * CALL_SECONDS)
    call_count = sum(key in LATER_KEYS for key in list_keys())
    return Verdict(call_count == len(LATER_KEYS), f"the webhook got {call_count} calls for {len(LATER_KEYS)} events")


run_checks(check_call_count)
