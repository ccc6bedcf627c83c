"""A race that was decided before `restore --shards` keeps its winners through a lost disk, a move and another division.

Steps: let 12 keys with different tags finish a race for 3. Divide the cluster, empty a replica, try to move the keyspace, and
divide it again. Add finishers after each step. CONTROL=1 omits the move.
Promise: Q18, O11, H5.
Expected: the feed always has the same three events.

Tags: wrong
"""

from fault_steps import IS_CONTROL, read_events
from harness import Cluster, Verdict, require_equal, run_checks
from sharded_cluster import Shards, divide_cluster

SCHEMA = 'keyspaces.laps = { type = "max", triggers.race = { at_least = 1, first = 3, groups = ["payer"] } }'


def check_winners(cluster: Cluster) -> Verdict:
    cluster.start_regions("eu", schema=SCHEMA)
    cluster.write_updates("eu-1", *(("MAX", f"laps:{{{index}}}", 1) for index in range(12)))
    expected_events = sorted(read_events(cluster, "eu-1", "race", "payer", wait_ms=4000))
    require_equal(len(expected_events), 3, "the number of winners")
    failures = []

    def add_finishers(shards: Shards, keyspace: str, step: str) -> None:
        shards.write_updates(*(("MAX", f"{keyspace}:{{{index}}}{step}", 1) for index in range(12)))
        if (events := shards.read_events("race", "payer")) != [
            [key.replace("laps", keyspace), *fields] for key, *fields in expected_events
        ]:
            failures.append(f"after the {step}, the winners are {[(event[0], event[2]) for event in events]}")

    shards, keyspace = divide_cluster(cluster, 2), "laps"
    add_finishers(shards, keyspace, "division")
    cluster.kill_replicas(*shards.first_names)
    cluster.delete_data(*shards.first_names)
    cluster.run_action("restart", *shards.first_names)
    add_finishers(shards, keyspace, "repair")
    arguments = ("laps", "runs", "--schema", cluster.write_file("moved.toml", SCHEMA.replace("laps", "runs")), "--yes")
    if not IS_CONTROL and cluster.try_latchdb("schema", "move", *arguments, at=shards.first_names[1])[0]:
        keyspace = "runs"
        add_finishers(shards, keyspace, "move")
    add_finishers(divide_cluster(cluster, 3), keyspace, "redivision")
    return Verdict(not failures, "; ".join(failures) or "the winners are unchanged")


run_checks(check_winners)
