"""With shards, a sink follows two moves of the bans.

Steps: all keys have hash tags, as a move requires. Move `bans` to `bans_v2`, and that to `bans_v3`. One prize fires. The sink also
reads the ban key without the tag, whose shard changes with the name of its keyspace. CONTROL=1 leaves the second move out.
Promises: N9; docs/connectors.md#disqualification: "A sink follows a move of either keyspace".
Expected: the prize is delivered within 20 s.

Tags: hang
"""

import itertools

from connectors_support import Connector, Webhook, build_webhook_sink
from fault_steps import IS_CONTROL
from harness import Cluster, Verdict, run_checks, wait_until
from sharded_cluster import start_shards

SCHEMA = """
[keyspaces]
wins = { type = "tally", triggers.prize = { at_least = 1, groups = ["payer"] } }
verdicts = { type = "slots(1)" }
bans = { type = "max", sealable = true }
"""
VERDICT = 'verdict = { keyspace = "verdicts", ban_key = "bans:{name}" }'
KEYSPACES = ["bans", "bans_v2"] if IS_CONTROL else ["bans", "bans_v2", "bans_v3"]


def check_delivery(cluster: Cluster) -> Verdict:
    shards, webhook = start_shards(cluster, 2, schema=SCHEMA), Webhook(cluster)
    shards.write_updates(("MAX", "bans:{eve}", 1))
    for source, destination in itertools.pairwise(KEYSPACES):
        path = cluster.write_file("moved.toml", SCHEMA.replace("bans", destination))
        cluster.run_latchdb("schema", "move", source, destination, "--schema", path, "--yes", at=shards.first_names[0])

    def list_ban_shards(name: str) -> list[int]:
        return [shards.find_shard(key) for key in (f"bans:{name}", f"bans_v2:{name}", f"bans:{{{name}}}")]

    names = (f"player{number}" for number in range(10_000))
    name = next(name for name in names if list_ban_shards(name) in ([0, 1, 1], [1, 0, 0]))
    connector = Connector(cluster, "sink", list(cluster.replicas), build_webhook_sink(webhook.url, settings=VERDICT))
    connector.require_activity()
    shards.write_updates(("TALLY", f"wins:{{{name}}}", "match-1"))
    is_delivered = wait_until(webhook.list_keys, 20)
    last_line = connector.read_log().splitlines()[-1]
    return Verdict(is_delivered, f"the delivered prizes are {webhook.list_keys()}; the last log line is: {last_line}")


run_checks(check_delivery)
