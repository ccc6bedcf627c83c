"""A division from a backup that was taken under load misses no prize, and gives none a second event ID.

Steps: back up two shards while players win, and a payer acknowledges some of their prizes. Continue for a while. Restore to three
shards, replay every update, and accept the loss. CONTROL=1 takes the backup after the load.
Promise: H5, O13, O15, G6.
Expected: each prize has one event ID in both clusters, none that was acknowledged before the backup is delivered again, and each
replayed increment that gets `OK` or `DUPLICATE` has counted once.

Tags: wrong
"""

import itertools
import threading
from collections import defaultdict
from concurrent.futures import ThreadPoolExecutor

from fault_steps import IS_CONTROL, create_writer
from harness import Cluster, Verdict, require_equal, run_checks, wait_until
from resp import Command, Error
from sharded_cluster import Shards, restore_shards, start_shards

SCHEMA = """
[keyspaces]
wins = { type = "tally(2)", triggers.prize = { at_least = 2, groups = ["payer"] } }
shots = { type = "counter", progress_cap = 9, triggers.veteran = { at_least = 2, groups = ["payer"] } }
rounds = { type = "slots(2)", triggers.decided = { outcome = "decided", groups = ["payer"] } }
"""
TRIGGERS = ("prize", "veteran", "decided")


class Tournament:
    """Every key gets two updates, except that every third player gets one and therefore no prize."""

    def __init__(self, shards: Shards) -> None:
        self.writers = [create_writer(shards.cluster, name) for name in shards.first_names]
        self.updates: list[Command] = []
        self.expected_keys: set[str] = set()
        self.acknowledged_keys: set[str] = set()
        self.event_ids: defaultdict[str, set[str]] = defaultdict(set)

    def play_matches(self, shards: Shards, stop_event: threading.Event) -> None:
        for player in itertools.takewhile(lambda _: not stop_event.is_set(), itertools.count()):
            wins, shots, rounds = (f"{keyspace}:{player}" for keyspace in ("wins", "shots", "rounds"))
            for index in range(2 if player % 3 else 1):
                dot = ("DOT", self.writers[shards.find_shard(shots)], 2 * player + index + 1)
                self.updates += [("TALLY", wins, index), ("INCRBY", shots, 1, *dot), ("FILL", rounds, index, "ada")]
                shards.write_updates(*self.updates[-3:])
            self.expected_keys |= {wins, shots, rounds} if player % 3 else set()

    def pay_prizes(self, shards: Shards, acknowledgement_step: int) -> set[str]:
        """Returns the keys of the delivered events."""
        events = [(trigger, *event) for trigger in TRIGGERS for event in shards.read_events(trigger, "payer")]
        for _, key, event_id in events:
            self.event_ids[key].add(event_id)
        for trigger, key, _ in events[::acknowledgement_step]:
            shards.write_updates(("FEEDACK", trigger, "payer", key))
            self.acknowledged_keys.add(key)
        return {key for _, key, _ in events}

    def pay_until(self, shards: Shards, prize_count: int) -> None:
        def has_paid() -> bool:
            self.pay_prizes(shards, 3)
            return len(self.acknowledged_keys) >= prize_count

        require_equal(wait_until(has_paid, 60), True, f"payment of {prize_count} prizes")


def check_division(cluster: Cluster) -> Verdict:
    shards = start_shards(cluster, 2, schema=SCHEMA)
    tournament, stop_event = Tournament(shards), threading.Event()
    with ThreadPoolExecutor() as executor:
        load = executor.submit(tournament.play_matches, shards, stop_event)
        try:
            tournament.pay_until(shards, 60)
            if IS_CONTROL:
                stop_event.set()
                load.result()
            settled_keys = set(tournament.acknowledged_keys)
            cluster.run_latchdb("backup", "load.backup", at=shards.first_names[0])
            tournament.pay_until(shards, len(settled_keys) + (0 if IS_CONTROL else 60))
        finally:
            stop_event.set()
        load.result()

    shards = restore_shards(cluster, "load.backup", 3, "--regions", "eu")
    replies = [(update, shards.execute_command(*update)) for update in tournament.updates]
    failures = [f"{update} gets {reply}" for update, reply in replies if reply not in ("OK", Error("DUPLICATE"))]
    cluster.run_latchdb("replica", "accept-loss", "--yes", at=shards.first_names[0])
    delivered_keys, expected_keys = set(), tournament.expected_keys - settled_keys
    wait_until(lambda: delivered_keys.update(tournament.pay_prizes(shards, 1)) or delivered_keys >= expected_keys, 20)
    failures += [f"{key} is missed" for key in expected_keys - delivered_keys]
    failures += [f"{key} is delivered, but is not due" for key in delivered_keys - expected_keys]
    failures += [f"{key} has the event IDs {ids}" for key, ids in tournament.event_ids.items() if len(ids) > 1]
    summary = f"{len(settled_keys)} prizes were settled, and {len(delivered_keys)} delivered after the division"
    return Verdict(not failures, f"{len(failures)} failures: {failures[:5]}" if failures else summary)


run_checks(check_division)
