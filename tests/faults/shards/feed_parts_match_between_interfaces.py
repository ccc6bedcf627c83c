"""Two payers that divide a feed get each event once, although one uses RESP and the other a library.

Steps: fire 40 events in two shards. Read part 0 of 2 with `FEED .. SHARD`, and part 1 of 2 with the Python consumer.
CONTROL=1 reads both parts with the consumer.
Promise: H2, F4.
Expected: the two parts are disjoint, and have every event.

Tags: wrong
"""

from fault_steps import IS_CONTROL
from harness import Cluster, Verdict, import_client, run_checks
from sharded_cluster import start_shards

KEYS = sorted(f"wins:{index}" for index in range(40))


def check_parts(cluster: Cluster) -> Verdict:
    shards = start_shards(cluster, 2)
    client = import_client().Client(cluster.list_addresses())
    for key in KEYS:
        client.tally_event(key, "match-1", 2)

    def consume_part(index: int) -> list[str]:
        consumer, keys = client.create_feed_consumer("prize", "payer", shard_index=index, shard_count=2), []
        while events := consumer.receive_events():
            keys += [event.key.decode() for event in events]
        return keys

    command = ("FEED", "prize", "payer", "SHARD", 0, 2, "AFTER", client.export_session())
    (_, events), _ = cluster.execute_command(shards.first_names[0], *command)
    keys = (consume_part(0) if IS_CONTROL else [event[0] for event in events]) + consume_part(1)
    summary = f"{len(KEYS) - len(set(keys))} events are in neither part, and {len(keys) - len(set(keys))} in both"
    return Verdict(sorted(keys) == KEYS, summary)


run_checks(check_parts)
