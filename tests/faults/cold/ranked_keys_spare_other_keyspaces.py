"""Ranked keys, which never leave memory, stop growing before they take the memory of other keyspaces.

Steps: under a memory limit of 32 MiB, create keys of a ranked statistic until one is refused, and report a result whose rule writes to a
ranked keyspace. Then fill a sealable ranked keyspace too. Update an existing key, a new statistic, and a result. Retire the first keyspace.
Promise: docs/leaderboards.md#costs.
Expected: the ranked statistic refuses no result. Later, only a new ranked key and a result are refused, with the cause. After the retirement, the result counts.

Tags: wrong, no_control
"""

import time

from convergence import build_options
from harness import Cluster, Verdict, require_equal, run_checks, wait_until
from rule_season import build_win_schema

BATCH_LENGTH, MAX_KEY_COUNT = 500, 200_000
RANKED_SETTINGS = "ranked = true\nprogress_cap = 1000"
SCHEMA = (
    build_win_schema(target_settings=RANKED_SETTINGS)
    + f'[keyspaces.scores]\ntype = "max"\n{RANKED_SETTINGS}\n[keyspaces.statistics]\ntype = "max"\n'
    + f'[keyspaces.laps]\ntype = "max"\nsealable = true\n{RANKED_SETTINGS}'
)


def check_refusals(cluster: Cluster) -> Verdict:
    cluster.start_regions("eu", "--no-proxy", *build_options({"memory_limit_bytes": 32 << 20}), schema=SCHEMA)
    session = cluster.open_session("eu-1")

    def is_refused(*command: object) -> bool:
        return "feeds a ranked keyspace" in str(session.execute_command(*command))

    def fill_keyspace(name: str) -> bool:
        """Returns whether a refusal has named the ranked keyspaces."""
        for start in range(0, MAX_KEY_COUNT, BATCH_LENGTH):
            indexes = range(start, start + BATCH_LENGTH)
            replies = session.execute_pipeline([("MAX", f"{name}:{index:0200}", 1) for index in indexes])
            if replies[-1] != "OK" and is_refused("MAX", f"{name}:new{start}", 1):
                return True
            time.sleep(0.02)  # A replica measures its memory periodically.
        return False

    if not fill_keyspace("scores") or session.execute_command("FILL", "results:0", 0, "bob") != "OK":
        return Verdict(False, "the ranked statistic is not refused, or makes the replica refuse a result")
    if not (fill_keyspace("laps") and is_refused("FILL", "results:early", 0, "bob")):
        return Verdict(False, "no refusal of a sealable key and of a result names the ranked keyspaces")
    cluster.write_updates("eu-1", ("MAX", f"scores:{0:0200}", 7), ("MAX", "statistics:new", 1))
    cluster.require_replies(["eu-1"], ("STANDINGS", "scores", "TOP", 2), [7, 1])
    cluster.run_latchdb("schema", "retire", "scores", "--yes", at="eu-1")
    is_accepted = wait_until(lambda: session.execute_command("FILL", "results:1", 0, "ada") == "OK", 30)
    require_equal(is_accepted, True, "the result after the retirement")
    return cluster.check_replies(["eu-1"], ("ATLEAST", "wins:ada", 1), 1)


run_checks(check_refusals)
