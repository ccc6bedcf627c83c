"""The finishers of a pipeline rank in its order if the first ones are retries after the crash of a replica.

Steps: `kills` is a counter race with `first = 1`, and each sync takes 80 ms. A pipeline to eu-1 finishes ada with a writer of eu-2,
and bob with one of eu-3. eu-1 is killed before it replies. The client at once sends both again to eu-4, followed by the
finisher of cy with a writer of eu-4. All three are acknowledged.
With CONTROL=1, the first attempt is left out.
Promises: Q47, Q40, G4. Expected: ada wins.

Tags: wrong
"""

import time

from fault_steps import IS_CONTROL, create_writer, read_events, retry_update
from harness import Cluster, Verdict, require_equal, run_checks

NAMES = ("eu-1", "eu-2", "eu-3", "eu-4")
ATTEMPT_COUNT, SYNC_DELAY_MS = 5, 80
SCHEMA = '[keyspaces.shots]\ntype = "counter"\n' + "".join(
    f'[keyspaces.kills{index}]\ntype = "counter"\n'
    f'triggers.kills{index} = {{ at_least = 1, first = 1, groups = ["payer"] }}\n'
    for index in range(ATTEMPT_COUNT)
)


def run_race(cluster: Cluster, race: str) -> str | None:
    """Returns the winner, or `None` unless the second pipeline is acknowledged."""
    cluster.start_replicas("eu-1")
    cluster.require_readiness(*NAMES)
    time.sleep(2)
    writers = {name: create_writer(cluster, name) for name in NAMES[1:]}
    for writer in writers.values():
        retry_update(cluster, "eu-1", "INCRBY", "shots:setup", 1, "DOT", writer, 1)
    dots = {"ada": (writers["eu-2"], 2), "bob": (writers["eu-3"], 2), "cy": (writers["eu-4"], 2)}
    commands = [("INCRBY", f"{race}:{player}", 1, "DOT", *dot) for player, dot in dots.items()]
    first_connection, second_connection = cluster.open_session("eu-1"), cluster.open_session("eu-4")
    for name in NAMES:
        cluster.set_sync_faults(name, delay_ms=SYNC_DELAY_MS)
    if not IS_CONTROL:
        first_connection.send_commands(commands[:2])
    time.sleep(0.02)
    cluster.kill_replicas("eu-1")
    replies = second_connection.execute_pipeline(commands)
    for name in NAMES:
        cluster.set_sync_faults(name)
    if replies != ["OK"] * len(commands):
        return None
    events = read_events(cluster, "eu-3", race, "payer", wait_ms=20_000)
    require_equal(len(events), 1, "event count")
    return events[0][0]


def check_winner(cluster: Cluster) -> Verdict:
    cluster.enable_sync_faults()
    cluster.start_regions("eu", "--no-proxy", schema=SCHEMA, replica_count=len(NAMES))
    cluster.kill_replicas("eu-1")
    winners = []
    for race in (f"kills{index}" for index in range(ATTEMPT_COUNT)):
        if winner := run_race(cluster, race):
            winners.append(winner)
            if winner != f"{race}:ada":
                break
    require_equal(bool(winners), True, "an acknowledged pipeline")
    return Verdict(winners[-1].endswith(":ada"), f"the winners are {winners}, expected ada in each race")


run_checks(check_winner)
