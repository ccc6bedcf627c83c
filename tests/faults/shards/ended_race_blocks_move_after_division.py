"""After a division, a keyspace can be moved although its ended race has no `hash_tag`.

Steps: two keys take both positions of a race, and one is acknowledged. Divide the cluster into two shards, move the keyspace, and let
a further key finish in each shard.
Promises: O11 and Q18.
Expected: the move succeeds, and the feed has only the unacknowledged winner, with its event ID and position.

Tags: promise
"""

from fault_steps import read_events
from harness import Cluster, Verdict, require_equal, run_checks, wait_until
from sharded_cluster import divide_cluster

SCHEMA = '[keyspaces.laps]\ntype = "max"\ntriggers.race = { at_least = 1, first = 2, groups = ["payer"] }\n'


def check_move(cluster: Cluster) -> Verdict:
    cluster.start_regions("eu", schema=SCHEMA)
    cluster.write_updates("eu-1", *[("MAX", f"laps:{{{player}}}", 1) for player in ("a", "b", "c")])
    has_ended = wait_until(lambda: len(read_events(cluster, "eu-1", "race", "payer", 1000)) == 2, 10)
    require_equal(has_ended, True, "two winners")
    paid, unpaid = read_events(cluster, "eu-1", "race", "payer")
    cluster.write_updates("eu-1", ("FEEDACK", "race", "payer", paid[0]))

    shards = divide_cluster(cluster, 2)
    require_equal(shards.find_shard(paid[0]) != shards.find_shard(unpaid[0]), True, "winners in both shards")
    path = cluster.write_file("moved.toml", SCHEMA.replace("laps", "laps_v2"))
    arguments = ("schema", "move", "laps", "laps_v2", "--schema", path, "--yes")
    has_moved, output = cluster.try_latchdb(*arguments, at=shards.first_names[0])
    if not has_moved:
        return Verdict(False, output)
    shards.write_updates(*[("MAX", shards.build_key("laps_v2:{late-#}", shard), 1) for shard in range(2)])
    expected_events = [[unpaid[0].replace("laps", "laps_v2"), *unpaid[1:]]]
    wait_until(lambda: len(shards.read_events("race", "payer")) > 1, 1)
    events = shards.read_events("race", "payer")
    return Verdict(events == expected_events, f"the feeds have {events}, expected {expected_events}")


run_checks(check_move)
