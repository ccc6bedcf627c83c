"""Without a fault, each event causes one call, also while the active instance works through a backlog.

Steps: two instances of a sink for `prize_*` have default settings, and the webhook takes 0.5 s. 2,300 events of one trigger fire,
which is 18 s of work, and then 300 of another. No process or link fails, and no call fails. CONTROL=1 starts no standby.
Promises: N15 (without a fault, each event causes one call).
Expected: no event is delivered twice.

Tags: promise
"""

import time
from collections import Counter

from connectors_support import Connector, Webhook, build_webhook_sink
from fault_steps import IS_CONTROL
from harness import EU_NAMES, Cluster, Verdict, require_equal, run_checks, wait_until

SCHEMA = """
[keyspaces]
wins = { type = "tally", triggers.prize_wins = { at_least = 1, groups = ["payer"] } }
quests = { type = "tally", triggers.prize_quests = { at_least = 1, groups = ["payer"] } }
"""
EVENT_COUNTS = {"wins": 2300, "quests": 300}
CALL_SECONDS = 0.5


def check_call_count(cluster: Cluster) -> Verdict:
    cluster.start_regions("eu", schema=SCHEMA)
    webhook = Webhook(cluster)
    webhook.select_status = lambda event: time.sleep(CALL_SECONDS) or 200
    config = build_webhook_sink(webhook.url, "prize_*")
    connectors = [Connector(cluster, "leader", EU_NAMES, config)]
    connectors[0].require_activity()
    if not IS_CONTROL:
        connectors.append(Connector(cluster, "standby", EU_NAMES, config))
        require_equal(wait_until(lambda: "on standby" in connectors[1].read_log(), 20), True, "start of the standby")
    for keyspace, event_count in EVENT_COUNTS.items():
        cluster.write_updates("eu-1", *[("TALLY", f"{keyspace}:{index}", "match") for index in range(event_count)])
        time.sleep(0.5)
    total_count = sum(EVENT_COUNTS.values())
    require_equal(wait_until(lambda: len(set(webhook.list_keys())) == total_count, 60), True, "delivery of all events")
    wait_until(lambda: connectors[0].get_metric("events_total", "delivered") >= total_count, 10)
    require_equal(sum(connector.get_metric("events_total", "failed") for connector in connectors), 0, "failed calls")
    repeated_count = sum(count > 1 for count in Counter(webhook.list_keys()).values())
    return Verdict(repeated_count == 0, f"{repeated_count} of {total_count} events were delivered twice, expected 0")


run_checks(check_call_count)
