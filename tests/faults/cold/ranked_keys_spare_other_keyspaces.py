"""Ranked keys, which never leave memory, stop growing before they take the memory of other keyspaces.

Steps: under a memory limit of 16 MiB, create ranked keys until one is refused. Update an existing one, a new statistic, and a result
whose rule writes to a ranked keyspace. Then retire the full keyspace.
Promise: docs/leaderboards.md#costs.
Expected: only the new ranked key and the result are refused, with the cause. After the retirement, the result counts.

Tags: wrong, no_control
"""

from convergence import build_options
from harness import Cluster, Verdict, require_equal, run_checks, wait_until
from rule_season import build_win_schema

BATCH_LENGTH, MAX_KEY_COUNT = 1000, 200_000
RANKED_SETTINGS = "ranked = true\nprogress_cap = 1000"
SCHEMA = (
    build_win_schema(target_settings=RANKED_SETTINGS)
    + f'[keyspaces.scores]\ntype = "max"\n{RANKED_SETTINGS}\n[keyspaces.statistics]\ntype = "max"'
)


def check_refusals(cluster: Cluster) -> Verdict:
    cluster.start_regions("eu", "--no-proxy", *build_options({"memory_limit_bytes": 16 << 20}), schema=SCHEMA)
    session = cluster.open_session("eu-1")

    def is_refused(*command: object) -> bool:
        return "feeds a ranked keyspace" in str(session.execute_command(*command))

    for start in range(0, MAX_KEY_COUNT, BATCH_LENGTH):
        indexes = range(start, start + BATCH_LENGTH)
        replies = session.execute_pipeline([("MAX", f"scores:{index:0200}", 1) for index in indexes])
        commands = [("MAX", f"scores:new{start}", 1), ("FILL", f"results:early{start}", 0, "bob")]
        if replies[-1] != "OK" and all(is_refused(*command) for command in commands):
            break
    else:
        return Verdict(False, f"no refusal names the ranked keyspaces, and the last reply is {replies[-1]}")
    cluster.write_updates("eu-1", ("MAX", f"scores:{0:0200}", 7), ("MAX", "statistics:new", 1))
    cluster.require_replies(["eu-1"], ("STANDINGS", "scores", "TOP", 2), [7, 1])
    cluster.run_latchdb("schema", "retire", "scores", "--yes", at="eu-1")
    is_accepted = wait_until(lambda: session.execute_command("FILL", "results:1", 0, "ada") == "OK", 30)
    require_equal(is_accepted, True, "the result after the retirement")
    return cluster.check_replies(["eu-1"], ("ATLEAST", "wins:ada", 1), 1)


run_checks(check_refusals)
