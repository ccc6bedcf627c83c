"""A rule delivers a round whose updates have more bytes than a shard queues.

Steps: on two shards with an update queue of 8 MiB, fill a round of 256 slots of 60,000 bytes, which a rule copies twice to the
other shard. With the default queue, a round of 1,024 slots has the same effect.
Promise: docs/rules.md.
Expected: both copies become final.

Tags: hang, no_control
"""

from harness import Cluster, Verdict, run_checks, wait_until
from sharded_cluster import start_shards

SLOT_COUNT, VALUE = 256, "v" * 60_000
SCHEMA = f"""
keyspaces.copies = {{ type = "slots({SLOT_COUNT})", derived = true, hash_tag = "a" }}
keyspaces.results.type = "slots({SLOT_COUNT})"

[keyspaces.results.triggers.copy]
outcome = "decided"
updates = [
  {{ key = "copies:{{{{a}}}}{{name}}/0", index = "{{index}}", value = "{{value}}" }},
  {{ key = "copies:{{{{a}}}}{{name}}/1", index = "{{index}}", value = "{{value}}" }},
]
"""


def check_delivery(cluster: Cluster) -> Verdict:
    shards = start_shards(cluster, 2, "eu", "--no-proxy", "--set", "settings.update_queue_bytes=8388608", schema=SCHEMA)
    source_shard = 1 - shards.find_shard("copies:{a}")
    key, name = shards.build_key("results:#", source_shard), shards.first_names[source_shard]
    for index in range(SLOT_COUNT):
        cluster.write_updates(name, ("FILL", key, index, VALUE))
    copies = [f"copies:{{a}}{key.removeprefix('results:')}/{number}" for number in range(2)]
    queries = [("FINAL", copy, "CURSOR", 0, "COUNT", 1) for copy in copies]
    is_final = wait_until(lambda: all(isinstance(shards.execute_command(*query), list) for query in queries), 30)
    return Verdict(is_final, f"the copies are final: {is_final}. {cluster.get_status(name)['rules']}")


run_checks(check_delivery)
