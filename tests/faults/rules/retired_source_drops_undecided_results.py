"""`schema retire` of a rule's source must not let its target become final without an acknowledged result.

Steps: report one result that stays in its appeal window, and one that is disputed. Retire the results. Rule on the dispute,
and retire them again. In two more clusters, retire results with a pending event of a consumer group, or of the rule.
Promises: G5, G6.
Expected: the first command fails and names the dispute. After the second, the final total has both wins.
With a pending event, the command fails, and the results stay open.

Tags: wrong, no_control
"""

from harness import Cluster, Verdict, require_equal, run_checks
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


def check_source_stays_open(cluster: Cluster, winner: str, source_settings: str) -> Verdict:
    cluster.start_regions("eu", schema='keyspaces.results.type = "slots(1)"')
    cluster.write_updates("eu-1", ("FILL", "results:1", 0, winner), ("FILL", "results:2", 0, "ada"))
    path = cluster.write_file("rule.toml", build_win_schema(source_settings))
    cluster.run_latchdb("schema", "apply", path, "--backfill", at="eu-1")
    cluster.require_replies(["eu-1"], ("ATLEAST", "wins:ada", 1), 1)
    has_succeeded, output = cluster.try_latchdb("schema", "retire", "results", "--yes", at="eu-1")
    require_equal((has_succeeded, "unacknowledged" in output), (False, True), f"the refusal in {output!r}")
    reply = cluster.execute_command("eu-1", "FILL", "results:3", 0, "ada")
    return Verdict(reply == "OK", f"a result after the refused retirement gets {reply!r}, expected OK")


def check_pending_consumer_event(cluster: Cluster) -> Verdict:
    return check_source_stays_open(cluster, "bob", 'triggers.audit = { outcome = "decided", groups = ["auditor"] }')


def check_pending_rule_event(cluster: Cluster) -> Verdict:
    """The rule cannot render the value `undefined`, so its event stays pending."""
    return check_source_stays_open(cluster, "undefined", "")


run_checks(check_retirement, check_pending_consumer_event, check_pending_rule_event)
