"""A `MAX` does not overtake the forwarded `INCRBY` of its pipeline in a race, even if the replica reads it later.

Steps, without any fault: a key of a map of records finishes a race once it has one member. One connection to eu-1
writes an increment of one key with a writer of eu-2, and up to 1 ms later, without waiting for the reply, a `MAX` of
another. That is repeated for 200 pairs of keys. With CONTROL=1, eu-1 issues the writer.
Promises: Q21 (a pipeline acts as single commands in order), Q18.
Expected: the first key of each pair has the lower position.

Tags: wrong
"""

import os
import time

from harness import Cluster, Verdict, require_equal, run_checks, wait_until

IS_CONTROL = os.environ.get("CONTROL") == "1"
PAIR_COUNT = 200
SCHEMA = """
[keyspaces]
shots = { type = "counter" }

[keyspaces.race]
type = "map(record(kills: counter, best: max))"
triggers.race = { at_least = 1, first = 1000, groups = ["payer"] }
"""


def check_race_order(cluster: Cluster) -> Verdict:
    cluster.start_regions("eu", "--no-proxy", schema=SCHEMA)
    writer = cluster.execute_command("eu-1" if IS_CONTROL else "eu-2", "WRITER")
    cluster.require_replies(["eu-1"], ("INCRBY", "shots:1", 1, "DOT", writer, 1), "OK")
    cluster.require_replies(["eu-1"], ("MAX", "race:warm-up", 1, "AT", "troll", "AT", "best"), "OK")
    connection = cluster.open_session("eu-1")
    for index in range(PAIR_COUNT):
        increment = ("INCRBY", f"race:ada-{index}", 1, "AT", "troll", "AT", "kills", "DOT", writer, index + 2)
        connection.send_commands([increment])
        time.sleep(index % 10 / 10_000)
        connection.send_commands([("MAX", f"race:bob-{index}", 1, "AT", "troll", "AT", "best")])
        require_equal([connection.read_reply(), connection.read_reply()], ["OK"] * 2, f"the updates of pair {index}")
    positions = {}

    def has_all_positions() -> bool:
        reply = connection.execute_command("FEED", "race", "payer", "COUNT", 1000)
        positions.update((key, position) for key, _, position in (reply[1] if isinstance(reply, list) else ()))
        return len(positions) > 2 * PAIR_COUNT

    require_equal(wait_until(has_all_positions, 30), True, "an event for every key")
    wrong_count = sum(positions[f"race:bob-{index}"] < positions[f"race:ada-{index}"] for index in range(PAIR_COUNT))
    return Verdict(wrong_count == 0, f"the later key is ahead in {wrong_count} of {PAIR_COUNT} pairs, expected 0")


run_checks(check_race_order)
