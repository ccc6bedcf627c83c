"""After a power loss, the destination of a finished move accepts updates and feeds while another region is down.

Steps: with regions eu and us, move the tally `wins` to `wins_v2`, and use it. Kill every replica, and start only eu,
whose logs have the whole copy. CONTROL=1 leaves the move out.
Promises: G14, G8, B1, O11. Expected: eu acknowledges TALLY and serves FEED, as for any keyspace that is not sealable.

Tags: hang
"""

import os

from harness import EU_NAMES, Cluster, Verdict, require_equal, run_checks

IS_CONTROL = os.environ.get("CONTROL") == "1"
SCHEMA = '[keyspaces.{}]\ntype = "tally"\ntriggers.prize = {{ at_least = 1, groups = ["payer"] }}\n'
KEYSPACE = "wins" if IS_CONTROL else "wins_v2"


def check_updates(cluster: Cluster) -> Verdict:
    cluster.start_regions("eu,us", schema=SCHEMA.format("wins"))
    cluster.require_replies(["eu-1"], ("TALLY", "wins:ada", "match-1"), "OK")
    if not IS_CONTROL:
        schema = cluster.write_file("move.toml", SCHEMA.format(KEYSPACE))
        cluster.run_latchdb("schema", "move", "wins", KEYSPACE, "--schema", schema, "--yes", at="eu-1")
    cluster.require_replies(list(cluster.replicas), ("TALLY", f"{KEYSPACE}:ada", "match-2"), "OK")

    cluster.kill_replicas(*cluster.replicas)
    cluster.start_replicas(*EU_NAMES)
    cluster.require_replies(EU_NAMES, ("ATLEAST", f"{KEYSPACE}:ada", 2), 1)
    replies = cluster.wait_for_replies(EU_NAMES, ("TALLY", f"{KEYSPACE}:ada", "match-3"), "OK", timeout_seconds=30)
    page = cluster.execute_command("eu-1", "FEED", "prize", "payer")
    require_equal([name for name in EU_NAMES if cluster.has_exited(name)], [], "replicas that have exited")
    return Verdict(
        replies == ["OK"] * 3 and isinstance(page, list),
        f"expected OK within 30 s and a page; TALLY replies {replies} ({replies[0]}), and FEED replies {page!r}",
    )


run_checks(check_updates)
