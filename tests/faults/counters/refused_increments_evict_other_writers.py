"""Increments that a closing keyspace refuses do not make a Python client evict the other writers of its region.

Steps: a RESP client takes a writer and increments `shots` once. eu-3 is killed, so `schema seal old_shots` waits, and
that keyspace replies `REFUSED`. For up to 50 s, one `AsyncClient` calls `increment_counter` on it about 200 times a
second. Then the RESP client repeats its increment, as it would after a lost reply. All settings are the defaults.
Control: `schema seal` is left out, so the same calls succeed.
Promise: Q7 and C2: only a retry beyond the 20,000 most recently used writers gets `EXPIRED`. Two clients exist, and
none of the new writers is ever used for an increment that counts.
Expected: the repeated increment gets `OK`.

Tags: promise, slow
"""

import asyncio
import os
import time

from harness import Cluster, Verdict, import_client, require_equal, run_checks, wait_until
from resp import Error

IS_CONTROL = os.environ.get("CONTROL") == "1"
SCHEMA = '[keyspaces]\nshots = { type = "counter" }\nold_shots = { type = "counter" }\n'
LOAD_SECONDS = 50


async def send_increments(cluster: Cluster, increment: tuple) -> int:
    """Returns the number of calls. Stops once the repetition of `increment` fails."""
    latchdb = import_client()
    deadline, tasks = time.monotonic() + LOAD_SECONDS, []
    async with latchdb.AsyncClient([cluster.get_address("eu-1"), cluster.get_address("eu-2")]) as client:
        while time.monotonic() < deadline:
            tasks.append(asyncio.create_task(client.increment_counter("old_shots:bob")))
            await asyncio.sleep(0.002)
            if len(tasks) % 500 == 0 and await asyncio.to_thread(cluster.execute_command, "eu-1", *increment) != "OK":
                break
        await asyncio.gather(*tasks, return_exceptions=True)
    return len(tasks)


def check_retry(cluster: Cluster) -> Verdict:
    cluster.start_regions("eu", schema=SCHEMA)
    cluster.kill_replicas("eu-3")
    if not IS_CONTROL:
        cluster.try_latchdb("schema", "seal", "old_shots", "--yes", "--timeout-seconds", 5, at="eu-1")
    time.sleep(2)
    writer_id = cluster.execute_command("eu-1", "WRITER")
    increment = ("INCRBY", "shots:ada", 1, "DOT", writer_id, 1)
    require_equal(wait_until(lambda: cluster.execute_command("eu-1", *increment) == "OK", 20), True, "first increment")
    reply = cluster.execute_command("eu-1", "INCRBY", "old_shots:ada", 1, "DOT", writer_id, 2)
    require_equal(reply, "OK" if IS_CONTROL else Error("REFUSED"), "increment of old_shots")
    start_time = time.monotonic()
    call_count = asyncio.run(send_increments(cluster, increment))
    reply = cluster.execute_command("eu-1", *increment)
    return Verdict(
        reply != Error("EXPIRED"),
        f"after {call_count} calls of one client in {time.monotonic() - start_time:.0f} s, the retry of another "
        f"client gets {reply!r}, expected OK",
    )


run_checks(check_retry)
