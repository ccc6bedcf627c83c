"""A finisher keeps its rank in a pipeline if an earlier increment of its key fails.

Steps: `kills` is a counter race with `at_least = 1` and `first = 1`. Kill eu-2, and at once send one pipeline to eu-1:
1. An increment of ada with a writer of eu-2. It fails, and never counts.
2. An increment of ada with a writer of eu-1. It is acknowledged, and finishes ada.
3. An increment of bob with that writer. It is acknowledged, and finishes bob.
A second check needs no fault: command 1 gets `ERR`, because an earlier command of the pipeline has used its dot.
With CONTROL=1, command 1 is left out.
Promises: Q47, Q18, G4. Expected: ada wins.

Tags: wrong
"""

import os
import signal
from functools import partial

from fault_steps import IS_CONTROL, create_writer, read_events, retry_update
from harness import Cluster, Verdict, require_equal, run_checks
from resp import Error

ATTEMPT_COUNT = 3
SCHEMA = '[keyspaces.shots]\ntype = "counter"\n' + "".join(
    f'[keyspaces.kills{index}]\ntype = "counter"\n'
    f'triggers.kills{index} = {{ at_least = 1, first = 1, groups = ["payer"] }}\n'
    for index in range(ATTEMPT_COUNT)
)


def check_winner(has_crash: bool, cluster: Cluster) -> Verdict:
    cluster.start_regions("eu", "--no-proxy", schema=SCHEMA)
    cluster.kill_replicas("eu-2")
    for index in range(ATTEMPT_COUNT):
        if "eu-2" not in cluster.processes:
            cluster.start_replicas("eu-2")
        cluster.require_readiness(*cluster.replicas)
        race, connection = f"kills{index}", cluster.open_session("eu-1")
        local_writer, remote_writer = create_writer(cluster, "eu-1"), create_writer(cluster, "eu-2")
        for writer in (local_writer, remote_writer):
            retry_update(cluster, "eu-1", "INCRBY", "shots:setup", 1, "DOT", writer, 1)
        commands = [] if has_crash else [("INCRBY", "shots:other", 1, "DOT", remote_writer, 2)]
        commands += [] if IS_CONTROL else [("INCRBY", f"{race}:ada", 1, "DOT", remote_writer, 2)]
        commands += [
            ("INCRBY", f"{race}:ada", 1, "DOT", local_writer, 2),
            ("INCRBY", f"{race}:bob", 1, "DOT", local_writer, 3),
        ]
        if has_crash:
            # The signal keeps eu-2 from reading the forward, and its connections open until the kill.
            os.kill(cluster.processes["eu-2"].pid, signal.SIGSTOP)
            # The other threads run until the one that receives the signal is scheduled.
            os.waitid(os.P_PID, cluster.processes["eu-2"].pid, os.WSTOPPED)
        connection.send_commands(commands)
        if has_crash:
            cluster.kill_replicas("eu-2")
        replies = [connection.read_reply() for _ in commands]
        if replies[-2:] == ["OK", "OK"] and (IS_CONTROL or isinstance(replies[-3], Error)):
            break
    else:
        raise RuntimeError(f"expected an error and two acknowledgements, got {replies}")
    events = read_events(cluster, "eu-1", race, "payer", wait_ms=20_000)
    require_equal(len(events), 1, "event count")
    has_counted = connection.execute_command("ATLEAST", f"{race}:ada", 2)
    require_equal(has_counted, None, f"whether command 1 has counted after {replies}")
    summary = f"after the replies {replies}, {events[0][0]} wins, expected {race}:ada"
    return Verdict(events[0][0] == f"{race}:ada", summary)


run_checks(partial(check_winner, True), partial(check_winner, False))
