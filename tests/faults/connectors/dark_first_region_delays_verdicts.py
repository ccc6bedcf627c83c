"""While the first region of a sink is dark, its prizes arrive before a standby takes them for overdue.

Steps: the trigger, the verdicts and the bans have `survives = "region"`. A connector lists eu and then us. eu is cut off, and keeps
running. One prize fires in us, during which the connector fails over. Then a second one fires. With CONTROL=1, it lists only us.
Promises: D2, N15, N16.
Expected: the second prize arrives within 10 s, after which a standby would repeat the call.

Tags: promise, timed
"""

import time

from connectors_support import Connector, Webhook, build_webhook_sink
from fault_steps import IS_CONTROL, retry_update
from harness import EU_NAMES, US_NAMES, Cluster, Verdict, require_equal, run_checks, wait_until
from region_outages import cut_off_regions, start_spanning_cluster

OVERDUE_SECONDS = 10
SCHEMA = """
[keyspaces]
wins = { type = "tally", survives = "region", triggers.prize = { at_least = 1, groups = ["payer"] } }
verdicts = { type = "slots(1)", survives = "region" }
bans = { type = "max", sealable = true, survives = "region" }
"""
VERDICT = 'verdict = { keyspace = "verdicts", ban_key = "bans:{name}" }'


def check_latency(cluster: Cluster) -> Verdict:
    start_spanning_cluster(cluster, schema=SCHEMA)
    webhook, names = Webhook(cluster), US_NAMES if IS_CONTROL else EU_NAMES + US_NAMES
    Connector(cluster, "connector", names, build_webhook_sink(webhook.url, settings=VERDICT)).require_activity()
    cut_off_regions(cluster, "eu")

    def measure_delivery(key: str) -> float:
        retry_update(cluster, US_NAMES[0], "TALLY", key, "match")
        start_time = time.monotonic()
        require_equal(wait_until(lambda: key in webhook.list_keys(), 60), True, f"delivery of {key}")
        return time.monotonic() - start_time

    first_seconds, second_seconds = measure_delivery("wins:ada"), measure_delivery("wins:bob")
    summary = f"the prizes take {first_seconds:.1f} s and {second_seconds:.1f} s"
    return Verdict(second_seconds < OVERDUE_SECONDS, summary)


run_checks(check_latency)
