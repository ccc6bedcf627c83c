"""A pipeline keeps the order of its finishers at a replica that has not applied their new race yet.

Steps: a race is added with `schema apply`, which succeeds while eu-1 is unreachable. While eu-1 returns, many connections each
pipeline the finishers of ada, bob and cy to it. The first is 5 ms ahead of the other two.
1. The race is added to a keyspace that survives a region, while eu is cut off. The connections have new sessions.
2. The race is in a new keyspace of a single region, and eu-1 is paused. The connections have a token that covers the new schema.
With CONTROL=1, the race is added before the fault.
Promises: Q47, Q41, G4. Expected: if all three are acknowledged, ada ranks before bob.

Tags: wrong
"""

import time
from collections.abc import Callable
from concurrent.futures import ThreadPoolExecutor

from fault_steps import IS_CONTROL
from harness import Cluster, Verdict, require_equal, run_checks, wait_until
from resp import Connection
from upgrade_support import list_race_positions

ATTEMPT_COUNT, CONNECTION_COUNT = 4, 200
KEYSPACE = '[keyspaces.{0}]\ntype = "tally"\n'
TRIGGER = 'triggers.{0} = {{ at_least = 1, first = 10000, groups = ["payer"] }}\n'
SPANNING = 'survives = "region"\n'


def send_finishers(connection: Connection, token: str, prefix: str) -> bool:
    """Returns whether all three finishers are acknowledged."""
    connection.send_commands([("SESSION", token), ("TALLY", f"{prefix}-ada", "match")])
    time.sleep(0.005)
    connection.send_commands([("TALLY", f"{prefix}-bob", "match"), ("TALLY", f"{prefix}-cy", "match")])
    return [connection.read_reply() for _ in range(4)] == ["OK"] * 4


def list_inversions(cluster: Cluster, race: str, token: str, interval: float, heal: Callable[[], None]) -> list[str]:
    futures = {}
    with ThreadPoolExecutor(CONNECTION_COUNT + 1) as executor:
        for index in range(CONNECTION_COUNT):
            if index == 10:
                executor.submit(heal)
            prefix = f"{race}:{index}"
            futures[prefix] = executor.submit(send_finishers, Connection(cluster.get_address("eu-1")), token, prefix)
            time.sleep(interval)
    prefixes = [prefix for prefix, future in futures.items() if future.result()]
    keys = {f"{prefix}-{player}" for prefix in prefixes for player in ("ada", "bob")}
    has_positions = wait_until(lambda: keys <= list_race_positions(cluster, "eu-2", race).keys(), 30)
    require_equal(has_positions, True, "a position for each acknowledged finisher")
    positions = list_race_positions(cluster, "eu-2", race)
    return [prefix for prefix in prefixes if positions[f"{prefix}-ada"] > positions[f"{prefix}-bob"]]


def run_attempts(cluster: Cluster, is_spanning: bool) -> Verdict:
    begin_fault, end_fault = (("isolate", "eu"), ("heal",)) if is_spanning else (("pause", "eu-1"), ("resume", "eu-1"))
    name, interval = ("us-1", 0.01) if is_spanning else ("eu-2", 0.002)
    for race in (f"wins{index}" for index in range(ATTEMPT_COUNT)):
        path = cluster.write_file("race.toml", (KEYSPACE + SPANNING * is_spanning + TRIGGER).format(race))
        if IS_CONTROL:
            cluster.run_latchdb("schema", "apply", path, "--backfill", at=name)
        cluster.run_action(*begin_fault)
        time.sleep(2)
        cluster.run_latchdb("schema", "apply", path, "--backfill", at=name)
        token = "NEW" if is_spanning else cluster.execute_command(name, "TALLY", f"{race}:zoe", 1, "AFTER", "new")[1]
        if inversions := list_inversions(cluster, race, token, interval, lambda: cluster.run_action(*end_fault)):
            return Verdict(False, f"bob ranks before ada in {len(inversions)} pipelines: {inversions[:3]}")
    return Verdict(True, f"ada ranks before bob in each acknowledged pipeline of {ATTEMPT_COUNT} attempts")


def check_spanning_keyspace(cluster: Cluster) -> Verdict:
    schema = "".join((KEYSPACE + SPANNING).format(f"wins{index}") for index in range(ATTEMPT_COUNT))
    links = ("--round-trip-ms", 10, "--link", "eu:us=150", "--link", "eu:ap=150")
    cluster.start_regions("eu,us,ap", "--spanning", *links, schema=schema)
    return run_attempts(cluster, is_spanning=True)


def check_new_keyspace(cluster: Cluster) -> Verdict:
    cluster.start_regions("eu", "--no-proxy")
    return run_attempts(cluster, is_spanning=False)


run_checks(check_spanning_keyspace, check_new_keyspace)
