"""After one outage of the webhook that leaves a backlog, a standby does not repeat the leader's calls for new events.

Steps: 12,000 events fire while the webhook replies 503 for 15 s. It then recovers, and each call takes 0.5 s. For 160 s, 10 new
events fire each second. CONTROL=1 has the same backlog without the outage.
Promises: N15, and docs/connectors.md#failover (after an outage, both instances can call "for an event of that outage").
Expected: the standby starts no takeover, and the webhook gets one call for each new event.

Tags: promise, slow
"""

import time

from connectors_support import Connector, Webhook, build_webhook_sink
from fault_steps import IS_CONTROL
from harness import EU_NAMES, FEED_SCHEMA, Cluster, Verdict, require_equal, run_checks, wait_until

BACKLOG_EVENT_COUNT, EVENTS_PER_SECOND = 12000, 10
OUTAGE_SECONDS, CALL_SECONDS, LOAD_SECONDS = 15, 0.5, 160


def check_call_count(cluster: Cluster) -> Verdict:
    cluster.start_regions("eu", schema=FEED_SCHEMA)
    webhook = Webhook(cluster)
    Connector(cluster, "leader", EU_NAMES, build_webhook_sink(webhook.url)).require_activity()
    standby = Connector(cluster, "standby", EU_NAMES, build_webhook_sink(webhook.url))
    require_equal(wait_until(lambda: "on standby" in standby.read_log(), 20), True, "start of the standby")
    recovery_time = time.monotonic() + (0 if IS_CONTROL else OUTAGE_SECONDS)
    webhook.select_status = lambda event: 503 if time.monotonic() < recovery_time else time.sleep(CALL_SECONDS) or 200
    cluster.write_updates("eu-1", *(("TALLY", f"wins:old-{index}", "match") for index in range(BACKLOG_EVENT_COUNT)))
    time.sleep(max(0, recovery_time - time.monotonic()))
    for second in range(LOAD_SECONDS):
        keys = [f"wins:new-{second}-{index}" for index in range(EVENTS_PER_SECOND)]
        cluster.write_updates("eu-1", *(("TALLY", key, "match") for key in keys))
        time.sleep(1)
    new_keys = [key for key in webhook.list_keys() if key.startswith("wins:new-")]
    require_equal(bool(new_keys), True, "delivery of a new event")
    call_count, event_count = len(new_keys), len(set(new_keys))
    takeover_count = standby.read_log().count("so this one delivers")
    summary = f"the webhook got {call_count} calls for {event_count} new events, and {takeover_count=}"
    return Verdict(call_count == event_count and takeover_count == 0, summary)


run_checks(check_call_count)
