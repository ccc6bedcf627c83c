"""A finisher that is sent after the acknowledgement of another one, with its token, ranks after it.

Steps: in two regions with a round trip of 200 ms, finish one key, and then finish another in the other region with the reply's token.
The result depends on each cluster's clock offsets, so up to six clusters are tried. CONTROL=1 waits 150 ms between the two.
Promise: Q34. Expected: the first key of every pair has the lower position.

Tags: wrong, slow
"""

import time

from harness import Cluster, Verdict, require_equal, run_checks, wait_until
from mock_environment import IS_CONTROL

SCHEMA = """
[keyspaces.best]
type = "max"
triggers.race = { at_least = 1, first = 1000, groups = ["payer"] }
"""
PAIR_COUNT = 30


def check_order(cluster: Cluster) -> Verdict:
    cluster.start_regions("eu,us", "--round-trip-ms", "200", schema=SCHEMA)
    time.sleep(3)  # Probes level the clocks.
    connections = {name: cluster.open_session(name) for name in ("eu-1", "us-1")}
    for index in range(PAIR_COUNT):
        first, second = ("eu-1", "us-1") if index % 2 else ("us-1", "eu-1")
        _, token = connections[first].execute_command("MAX", f"best:a{index}", 1, "AFTER", "new")
        time.sleep(0.15 if IS_CONTROL else 0)
        reply = connections[second].execute_command("MAX", f"best:b{index}", 1, "AFTER", token)
        require_equal(reply[0], "OK", "the second MAX")
        time.sleep(0.3)

    def read_positions() -> dict[str, int]:
        events = connections["eu-1"].execute_command("FEED", "race", "payer", "COUNT", 1000)[1]
        return {event[0]: event[2] for event in events}

    require_equal(wait_until(lambda: len(read_positions()) == 2 * PAIR_COUNT, 10), True, "all events have fired")
    positions = read_positions()
    inverted_count = sum(positions[f"best:a{index}"] > positions[f"best:b{index}"] for index in range(PAIR_COUNT))
    return Verdict(inverted_count == 0, f"{inverted_count} of {PAIR_COUNT} pairs are inverted")


run_checks(*[check_order] * 6)
