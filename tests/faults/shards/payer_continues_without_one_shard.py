"""A payer that starts while one shard is frozen gets the events of the others, and later the rest.

Steps: fire 60 events in three shards, and freeze shard 0. Consume and acknowledge pages of 5 for up to 8 s, with the blocking
Python client. Resume the shard, and continue. CONTROL=1 freezes nothing.
Promise: H3, H2.
Expected: the events of the other shards arrive meanwhile, and in the end every event has arrived.

Tags: promise
"""

import contextlib
import time

from fault_steps import IS_CONTROL
from harness import Cluster, Verdict, import_client, run_checks
from sharded_cluster import start_shards

KEYS = {f"wins:{index}" for index in range(60)}


def check_payer(cluster: Cluster) -> Verdict:
    shards, library, paid_keys = start_shards(cluster, 3), import_client(), set()
    shards.write_updates(*(("TALLY", key, "match-1", 2) for key in KEYS))
    if not IS_CONTROL:
        cluster.run_action("pause", "shard-0")
    client = library.Client(cluster.get_address(shards.first_names[1]))
    consumer = client.create_feed_consumer("prize", "payer", count=5)

    def count_unpaid_keys(expected_keys: set[str], timeout_seconds: float) -> int:
        deadline = time.monotonic() + timeout_seconds
        while expected_keys - paid_keys and time.monotonic() < deadline:
            with contextlib.suppress(library.CommandError, library.BatchError):
                events = consumer.receive_events(wait_seconds=1)
                consumer.acknowledge_events(events)
                paid_keys.update(event.key.decode() for event in events)
        return len(expected_keys - paid_keys)

    delayed_count = count_unpaid_keys({key for key in KEYS if shards.find_shard(key) != 0}, 8)
    cluster.run_action("resume", "shard-0")
    missed_count = count_unpaid_keys(KEYS, 30)
    return Verdict(delayed_count == missed_count == 0, f"{delayed_count} events are delayed, {missed_count} missed")


run_checks(check_payer)
