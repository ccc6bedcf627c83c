"""Status, `explain` and the metrics name an unreachable region, and say which keyspaces still work.

Steps: cut eu off. Seal a round that survives a region, and close an ordinary one. Read the reports on both sides.
CONTROL=1 cuts nothing off, and expects that no report names a region.
Expected: us names eu and refuses no keyspace. eu refuses exactly those that survive a region, within a second.

Tags: promise
"""

import time

from fault_steps import IS_CONTROL
from harness import Cluster, Verdict, require_equal, run_checks, wait_until
from region_outages import cut_off_regions, list_seal_failures, start_spanning_cluster
from resp import Error


def list_missing_reports(cluster: Cluster) -> list[str]:
    reports = {}
    for name in ("us-1", "us-spanning"):
        status = cluster.run_latchdb("status", at=name)
        explanation = cluster.run_latchdb("explain", "local_rounds:1", at=name)
        reports[f"status of {name}"] = "Unreachable regions: eu\n" in status and "accept updates and seal" in status
        reports[f"explain at {name}"] = "unreachable regions: eu\n" in explanation
        reports[f"metric of {name}"] = cluster.get_metric(name, 'latchdb_region_unreachable{peer_region="eu"}') == 1
    for name in ("eu-1", "eu-spanning"):
        reports[f"keyspaces of {name}"] = cluster.list_refusing_keyspaces(name) == ["duels", "points", "rounds", "wins"]
    reports["eu-spanning is not routable"] = not cluster.get_status("eu-spanning")["is_routable"]
    return [subject for subject, is_reported in reports.items() if is_reported == IS_CONTROL]


def check_reports(cluster: Cluster) -> Verdict:
    start_spanning_cluster(cluster)
    if not IS_CONTROL:
        cut_off_regions(cluster, "eu")
    require_equal(list_seal_failures(cluster, ["us-1"], "rounds:1"), [], "the failures of seals")
    cluster.write_updates("us-1", ("FILL", "local_rounds:1", 0, "ada"))
    wait_until(lambda: not list_missing_reports(cluster), 15)
    failures = list_missing_reports(cluster)
    for name in ("us-1", "us-spanning"):
        if cluster.list_refusing_keyspaces(name) or cluster.get_metric(name, "latchdb_spanning_seal_lag_seconds"):
            failures.append(f"{name} reports a healthy keyspace")
    start_time = time.monotonic()
    replies = [
        cluster.execute_command("eu-1", *update) for update in (("TALLY", "wins:ada", 1), ("MAX", "best:ada", 1))
    ]
    duration = time.monotonic() - start_time
    if replies != ["OK" if IS_CONTROL else Error("REFUSED"), "OK"] or duration > 1:
        failures.append(f"eu-1 replies {replies} after {duration:.1f} s")
    return Verdict(not failures, f"wrong reports: {failures}")


run_checks(check_reports)
