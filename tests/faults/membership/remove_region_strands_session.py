"""K31: a session that reads in a region during `remove-region` continues in another one.

Steps: with a round trip of 200 ms, keep sealing rounds in eu, so that us commits heartbeats. One session at each
replica of us reads until its connection ends. Run `remove-region us` at eu-1. Continue the sessions in eu.
Control: the sessions stop reading before the command.
Promise: B13, G4, O5.
Expected: within 20 s, eu-1 serves each session.

Tags: hang
"""

import contextlib
import threading
import time

from fault_steps import IS_CONTROL
from harness import US_NAMES, Cluster, Verdict, run_checks
from resp import Connection

QUERY = ("ATLEAST", "wins:ada", 1)


def check_sessions(cluster: Cluster) -> Verdict:
    cluster.start_regions(
        "eu,us", "--round-trip-ms", 200, schema='[keyspaces]\nwins.type = "tally"\nrounds.type = "slots(1)"'
    )
    cluster.write_updates("us-1", ("TALLY", "wins:ada", "match"))
    tokens = dict.fromkeys(US_NAMES, "new")
    stop_writing, stop_reading = threading.Event(), threading.Event()

    def fill_rounds() -> None:
        connection = cluster.open_session("eu-2")
        for index in range(3000):
            if stop_writing.wait(0.03):
                return
            connection.execute_command("FILL", f"rounds:{index}", 0, "ada")

    def read_key(name: str) -> None:
        with contextlib.suppress(OSError):
            connection = Connection(cluster.get_address(name))
            while not stop_reading.wait(0.005):
                if isinstance(reply := connection.execute_command(*QUERY, "AFTER", tokens[name]), list):
                    tokens[name] = reply[1]

    threads = [
        threading.Thread(target=fill_rounds),
        *(threading.Thread(target=read_key, args=[name]) for name in US_NAMES),
    ]
    for thread in threads:
        thread.start()
    try:
        time.sleep(2)
        if IS_CONTROL:
            stop_reading.set()
        arguments = ("--cluster-directory", "cluster/deployment", "--timeout-seconds", 60, "--yes")
        cluster.run_latchdb("replica", "remove-region", "us", *arguments, at="eu-1")
        time.sleep(3)
    finally:
        stop_writing.set()
        stop_reading.set()
        for thread in threads:
            thread.join()
    time.sleep(17)
    replies = [cluster.execute_command("eu-1", *QUERY, "AFTER", token) for token in tokens.values()]
    errors = [str(reply) for reply in replies if not isinstance(reply, list)]
    return Verdict(not errors, f"{len(errors)} of 3 sessions fail 20 s after the removal, expected 0: {errors[:1]}")


run_checks(check_sessions)
