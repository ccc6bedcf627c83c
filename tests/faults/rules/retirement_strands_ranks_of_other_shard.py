"""No shard retires a ranked keyspace while another needs its scores for `rank_at_most`.

Steps: on two shards, tally one win in shard 1, and seal only that shard. Retire the keyspace, and seal it in every shard.
`schema rotate` reached the same state when one shard was faster to seal a derived keyspace.
Promise: docs/leaderboards.md#final-ranks.
Expected: the retirement changes no shard, and the event arrives.

Tags: wrong, no_control
"""

from harness import Cluster, Verdict, run_checks
from sharded_cluster import start_shards

SCHEMA = """
[keyspaces.wins]
type = "tally"
sealable = true
ranked = true
progress_cap = 100
triggers.podium = { rank_at_most = 3, groups = ["payer"] }
"""


def check_retirement(cluster: Cluster) -> Verdict:
    shards = start_shards(cluster, 2, schema=SCHEMA)
    key, name = shards.build_key("wins:#", 1), shards.first_names[1]
    shards.write_updates(("TALLY", key, "match"))
    cluster.run_latchdb("schema", "seal", "wins", "--yes", "--shard", 1, at=name)
    output = cluster.try_latchdb("schema", "retire", "wins", "--yes", "--timeout-seconds", 5, at=name)[1]
    cluster.try_latchdb("schema", "seal", "wins", "--yes", "--timeout-seconds", 10, at=name)
    page = cluster.execute_command(name, "FEED", "podium", "payer", "SHARD", 1, 2, "WAIT", 10000)
    return Verdict(isinstance(page, list) and len(page[1]) == 1, f"FEED replies {page}, after: {output}")


run_checks(check_retirement)
