"""A sealed keyspace keeps its rulings and race positions without its home region, also in a restore.

Steps: dispute a round and finish a race in keyspaces whose home is us, and seal them. Run `remove-region` before and after the `RULE`.
Apply the schema file again. Restore a backup on eu alone, run `accept-loss`, and restart the replicas.
Promises: O5 and O15.
Expected: the first removal names the disputed round. The outcome and the position can be read after each later step.

Tags: promise
"""

from fault_steps import read_events
from harness import EU_NAMES, Cluster, Verdict, require_equal, run_checks, wait_until
from known_defaults_support import start_restored_cluster

SCHEMA = """
[keyspaces]
rounds = { type = "slots(1)", requires_seal = true, home_region = "us" }
laps = { type = "max", home_region = "us", triggers.race = { at_least = 1, first = 2, groups = ["payer"] } }
"""
REMOVAL = ("replica", "remove-region", "us", "--yes")


def require_decisions(cluster: Cluster) -> None:
    def has_winner() -> bool:
        events = read_events(cluster, "eu-1", "race", "payer")
        return isinstance(events, list) and [(key, position) for key, _, position in events] == [("laps:ada", 1)]

    cluster.require_replies(EU_NAMES, ("OUTCOME", "rounds:1", "WAIT", 5000), ["bob"])
    require_equal(wait_until(has_winner, 20), True, "position 1 of laps:ada")


def check_decisions(cluster: Cluster) -> Verdict:
    cluster.start_regions("eu,us", schema=SCHEMA)
    cluster.write_updates(
        "us-1", ("FILL", "rounds:1", 0, "ada"), ("FILL", "rounds:1", 0, "bob"), ("MAX", "laps:ada", 1)
    )
    for keyspace in ("rounds", "laps"):
        cluster.run_latchdb("schema", "seal", keyspace, "--yes", at="eu-1")
    has_removed, output = cluster.try_latchdb(*REMOVAL, at="eu-1")
    if has_removed or '"rounds:1" is disputed' not in output:
        return Verdict(False, f"the removal before the ruling prints: {output}")
    cluster.require_replies(["us-1"], ("RULE", "rounds:1", 0, "bob"), "OK")
    cluster.run_latchdb(*REMOVAL, at="eu-1")
    require_decisions(cluster)
    cluster.run_latchdb("schema", "apply", cluster.write_file("same.toml", SCHEMA), at="eu-1")

    cluster.run_latchdb("backup", "daily.backup", at="eu-1")
    start_restored_cluster(cluster, "daily.backup", "--regions", "eu")
    require_decisions(cluster)
    cluster.run_latchdb("replica", "accept-loss", "--yes", at="eu-1")
    require_decisions(cluster)
    cluster.run_action("restart")
    require_decisions(cluster)
    return Verdict(True, "the outcome and the position survive the removal, the restore and the restart")


run_checks(check_decisions)
