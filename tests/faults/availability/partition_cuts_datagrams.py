"""The proxy loses, delays and cuts the datagrams between regions, so a partition in any other script is a real one.

Steps: once every link uses QUIC, count wins in eu over a link with 80 ms and 5% loss. Then partition the regions in each
way that `latchdb cluster` has, count a win in eu, and heal.
Promises: G2.
Expected: parity has restored blocks, and the status shows the round trip. No win reaches us during a cut, and each does after it.

Tags: promise, no_control
"""

import time

from harness import EU_NAMES, US_NAMES, Cluster, Verdict, run_checks
from link_status import require_transport

NAMES = (*EU_NAMES, *US_NAMES)
SCHEMA = '[keyspaces]\nwins = { type = "tally", progress_cap = 1000 }'
LINK_METRICS = ["uses_quic", "round_trip_seconds", "queue_delay_seconds", "loss_ratio"]
CUTS = [("partition", "eu", "us"), ("partition", "eu", "us", "--one-way"), ("network", "--cut-link", "eu:us")]


def check_loss(cluster: Cluster) -> Verdict:
    cluster.start_regions("eu,us", "--round-trip-ms", 80, schema=SCHEMA)
    require_transport(cluster, NAMES, "quic")
    cluster.run_action("network", "--round-trip-ms", 80, "--loss-percent", 5, "--reorder-percent", 5)
    for index in range(300):
        cluster.write_updates("eu-1", ("TALLY", "wins:ada", index))
    if not (verdict := cluster.check_replies(US_NAMES, ("PROGRESS", "wins:ada"), 300)).holds:
        return verdict
    metrics = cluster.send_http_request("eu-1", "/metrics")
    if missing := [name for name in LINK_METRICS if f'\nlatchdb_link_{name}{{peer="us-' not in metrics]:
        return Verdict(False, f"the link metrics {missing} are not exported")
    restored_count = sum(cluster.get_metric(name, "latchdb_restored_peer_blocks_total") for name in US_NAMES)
    round_trips = [link["round_trip_ms"] for link in cluster.get_status("eu-1")["links"] if link["transport"] == "quic"]
    summary = f"parity restored {restored_count:.0f} blocks, with round trips of {round_trips} ms"
    return Verdict(restored_count > 0 and min(round_trips) >= 80, summary)


def check_cuts(cluster: Cluster) -> Verdict:
    cluster.start_regions("eu,us", schema=SCHEMA)
    for count, cut in enumerate(CUTS):
        require_transport(cluster, NAMES, "quic")
        cluster.run_action(*cut)
        cluster.write_updates("eu-1", ("TALLY", "wins:ada", count))
        time.sleep(2)
        replies = [cluster.execute_command(name, "PROGRESS", "wins:ada") for name in US_NAMES]
        if replies != [count] * len(US_NAMES):
            return Verdict(False, f"during {cut}, us replies {replies}, expected {count}")
        cluster.run_action("heal")
        cluster.run_action("network")
        if not (verdict := cluster.check_replies(US_NAMES, ("PROGRESS", "wins:ada"), count + 1)).holds:
            return verdict
    return Verdict(True, f"no win crossed {len(CUTS)} cuts")


run_checks(check_loss, check_cuts)
