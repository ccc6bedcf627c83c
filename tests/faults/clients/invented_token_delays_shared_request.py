"""A token with a position or a catalog version that no replica has reached delays another session only briefly.

Steps: an `AsyncClient` sends the wins of two sessions to a race, in one request. One session has an edited token, with (a) a future
catalog version, (b) a stream of an unknown origin, or (c) future sequences of real streams.
Promise: Q39.
Expected: the win of the other session takes under 1.5 s. The wait for a token times out after 2 s.

Tags: promise, timed, no_control
"""

import asyncio
import base64
import struct
import time

from harness import Cluster, Verdict, import_client, run_checks
from security_support import build_token, encode_varint, format_token, read_cluster_id

SCHEMA = '[keyspaces.wins]\ntype = "tally"\ntriggers.race = { at_least = 1, first = 100, groups = ["payer"] }\n'
MAX_LATENCY_SECONDS = 1.5
latchdb = import_client()


def raise_sequences(token: str) -> bytes:
    """`token` has fewer than 128 streams, and a catalog version under 128."""
    content = base64.urlsafe_b64decode(token + "==")[1:-4]
    header, positions, edited = content[:18], content[18:], b""
    while positions:
        (stream,) = struct.unpack_from("<Q", positions)
        end = next(index for index in range(8, len(positions)) if positions[index] < 128) + 1
        edited, positions = edited + struct.pack("<Q", stream) + encode_varint(1 << 30), positions[end:]
    return header + edited


async def measure_latency(address: str, token: bytes, index: int) -> float:
    async with latchdb.AsyncClient([address]) as client:
        await client.tally_event("wins:first", "match")
        edited_session = client.create_session(format_token(token))
        edited_update = asyncio.ensure_future(edited_session.tally_event("wins:eve", "match"))
        start_time = time.monotonic()
        await asyncio.ensure_future(client.create_session().tally_event(f"wins:ada-{index}", "match"))
        edited_update.cancel()
        return round(time.monotonic() - start_time, 2)


def check_other_session(cluster: Cluster) -> Verdict:
    cluster.start_regions("eu", schema=SCHEMA)
    for name in ("eu-1", "eu-2", "eu-3"):
        cluster.require_replies([name], ("TALLY", f"wins:{name}", "match"), "OK")
    connection = cluster.open_session("eu-1")
    connection.execute_command("TALLY", "wins:setup", "match")
    cluster_id, real_token = read_cluster_id(connection), connection.execute_command("SESSION")
    tokens = [build_token(cluster_id, 0, 100), build_token(cluster_id, 1), raise_sequences(real_token)]
    address = cluster.get_address("eu-1")
    latencies = [asyncio.run(measure_latency(address, token, index)) for index, token in enumerate(tokens)]
    return Verdict(
        max(latencies) < MAX_LATENCY_SECONDS,
        f"the other session's updates took {latencies} s, expected under {MAX_LATENCY_SECONDS} s",
    )


run_checks(check_other_session)
