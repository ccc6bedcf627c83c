"""`latchdb_ready` is 1 although the home region of a sealed keyspace is destroyed.

Steps: fill a round of a keyspace whose home is us, and run `schema seal`. Lose us, and follow the runbook:
`declare-destroyed`, `accept-loss` and `schema move`, which refuses a sealed keyspace. With CONTROL=1, the home is eu.
Promises: M9, M6. The critical alert LatchdbRegionRefusesUpdates must end once the runbook is complete.
Expected: `latchdb_ready` is 1 in eu, and no keyspace counts as refusing, since the sealed one would accept no update in any case.

Tags: promise
"""

import time

from harness import EU_NAMES, US_NAMES, Cluster, Verdict, run_checks, wait_until
from membership_changes import IS_CONTROL, get_cluster_directory

SCHEMA = f"""
[keyspaces]
wins = {{ type = "tally(100)" }}
season = {{ type = "slots(1)", home_region = "{"eu" if IS_CONTROL else "us"}" }}
"""
MOVED_SCHEMA = '[keyspaces]\nseason_v2 = { type = "slots(1)", home_region = "eu" }\n'


def check_ready_metric(cluster: Cluster) -> Verdict:
    cluster.start_regions("eu,us", schema=SCHEMA)
    cluster.require_replies(["us-1"], ("FILL", "season:1", 0, "ada"), "OK")
    cluster.run_latchdb("schema", "seal", "season", "--yes", at="eu-1")
    cluster.require_replies(EU_NAMES, ("FINAL", "season:1"), ["ada"])
    cluster.kill_replicas(*US_NAMES)
    time.sleep(2)
    options = ("--yes", "--cluster-directory", get_cluster_directory(cluster), "--timeout-seconds", 60)
    cluster.run_latchdb("replica", "declare-destroyed", *US_NAMES, *options, at="eu-1")
    cluster.accept_loss("eu-1")
    path = cluster.write_file("moved.toml", MOVED_SCHEMA)
    _, output = cluster.try_latchdb("schema", "move", "season", "season_v2", "--schema", path, "--yes", at="eu-1")
    cluster.require_replies(EU_NAMES, ("TALLY", "wins:ada", "match"), "OK")
    cluster.require_readiness(*EU_NAMES)

    def list_metrics() -> list[float]:
        return [
            0 if cluster.list_refusing_keyspaces(name) else cluster.get_metric(name, "latchdb_ready")
            for name in EU_NAMES
        ]

    holds = wait_until(lambda: list_metrics() == [1] * 3, 20)
    return Verdict(holds, f"latchdb_ready is {list_metrics()}, expected 1; schema move printed {output!r}")


run_checks(check_ready_metric)
