"""`schema retire` of a rule's source must not let its target become final without an acknowledged result.

Steps: report one result that stays in its appeal window, and one that is disputed. Retire the results. Rule on the dispute,
and retire them again.
Promises: G5, G6.
Expected: the first command fails and names the dispute. After the second, the final total has both wins.

Tags: wrong, no_control
"""

from harness import Cluster, Verdict, run_checks
from rule_season import build_win_schema


def check_retirement(cluster: Cluster) -> Verdict:
    cluster.start_regions("eu", schema=build_win_schema(source_settings='seal_after = "1h"'))
    fills = [
        ("FILL", key, 0, winner) for key, winner in [("results:1", "ada"), ("results:2", "ada"), ("results:2", "bob")]
    ]
    cluster.write_updates("eu-1", *fills, ("SEAL", "results:2"))
    command = ("schema", "retire", "results", "--yes")
    has_succeeded, output = cluster.try_latchdb(*command, at="eu-1")
    cluster.execute_command("eu-1", "RULE", "results:2", 0, "ada")
    cluster.run_latchdb(*command, at="eu-1")
    total = cluster.execute_command("eu-2", "FINAL", "wins:ada", "WAIT", 20000)
    return Verdict(total == 2 and not has_succeeded and "results:2" in output, f"the total is {total}, after: {output}")


run_checks(check_retirement)
