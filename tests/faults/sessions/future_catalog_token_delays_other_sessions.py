"""A token whose catalog version never arrives does not slow the updates of other sessions for good.

Steps: the schema has no race. An application takes session tokens from cookies, and one has a catalog version that does not exist.
That session and a new one send an update together through one `AsyncClient`, five times. CONTROL=1 leaves the token unchanged.
Promise: Q34, docs/data-modelling.md#races (a replica does not wait "again for updates that it has awaited in vain").
Expected: the last update of the new session takes under 1 s.

Tags: promise
"""

import asyncio
import base64
import time
import zlib

from fault_steps import IS_CONTROL
from harness import Cluster, Verdict, import_client, run_checks

latchdb = import_client()

CATALOG_VERSION_OFFSET = 17


def raise_catalog_version(token: str) -> str:
    fields = bytearray(base64.urlsafe_b64decode(token + "==")[:-4])
    fields[CATALOG_VERSION_OFFSET] += 0 if IS_CONTROL else 50
    return base64.urlsafe_b64encode(fields + zlib.crc32(fields).to_bytes(4, "little")).decode().rstrip("=")


async def measure_latencies(cluster: Cluster, token: str) -> list[float]:
    latencies = []
    async with latchdb.AsyncClient(cluster.list_addresses()) as client:
        for index in range(5):
            start_time = time.monotonic()
            other_update = asyncio.create_task(client.create_session(token).tally_event("wins:eve", f"match-{index}"))
            await asyncio.create_task(client.create_session().tally_event("wins:ada", f"match-{index}"))
            latencies.append(round(time.monotonic() - start_time, 2))
            other_update.cancel()  # It is refused, and would be retried until its timeout.
            await asyncio.gather(other_update, return_exceptions=True)
    return latencies


def check_latency(cluster: Cluster) -> Verdict:
    cluster.start_regions("eu")
    _, token = cluster.execute_command("eu-1", "TALLY", "wins:eve", "match", "AFTER", "new")
    latencies = asyncio.run(measure_latencies(cluster, raise_catalog_version(token)))
    return Verdict(latencies[-1] < 1, f"the updates of the other session take {latencies} s, expected under 1 s")


run_checks(check_latency)
