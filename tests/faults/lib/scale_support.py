"""Bulk loads, CPU measurements and a link with latency, for the scripts about scale."""

import asyncio
import itertools
import os
import threading
import time
from collections.abc import Iterable
from pathlib import Path

from harness import Cluster
from resp import Connection, parse_address

BATCH_LENGTH = 10_000


def encode_varint(number: int) -> bytes:
    output = bytearray()
    while number >= 0x80:
        output.append(number & 0x7F | 0x80)
        number >>= 7
    return bytes(output + bytes([number]))


def encode_bytes(data: bytes) -> bytes:
    return (bytes([len(data)]) if len(data) < 0x80 else encode_varint(len(data))) + data


def encode_tally(key: bytes, event_id: bytes) -> bytes:
    return b"\x00" + encode_bytes(key) + encode_bytes(event_id) + b"\x01"


def encode_member_tally(key: bytes, member: bytes, event_id: bytes) -> bytes:
    """Encodes `TALLY key event_id AT member`."""
    return b"\x10" + encode_bytes(key) + encode_bytes(encode_bytes(member)) + encode_bytes(event_id) + b"\x01"


def encode_member_score(key: bytes, member: bytes, score: int) -> bytes:
    """Encodes `MAX key score AT member`. `score` is not negative."""
    return b"\x13" + encode_bytes(key) + encode_bytes(encode_bytes(member)) + encode_varint(2 * score)


def encode_fill(key: bytes, index: int, value: bytes) -> bytes:
    return b"\x07" + encode_bytes(key) + encode_varint(index) + encode_bytes(value)


def encode_acknowledgement(key: bytes, trigger: bytes, group: bytes) -> bytes:
    return b"\x09" + encode_bytes(key) + encode_bytes(trigger) + encode_bytes(group)


def submit_batch(connection: Connection, updates: list[bytes]) -> str | None:
    """Returns the end of the reply, which has the text of an error, or `None` if every update is acknowledged."""
    reply = str(connection.execute_command("BATCH", b"\x01\x00\x00" + b"".join(updates)))
    return None if reply.endswith("\x00") else reply[-160:]


def load_updates(address: str, updates: Iterable[bytes], timeout_seconds: float = 30) -> None:
    """Repeats each batch of idempotent `updates` until it is acknowledged, for up to `timeout_seconds`."""
    connection, iterator = Connection(address), iter(updates)
    while batch := list(itertools.islice(iterator, BATCH_LENGTH)):
        deadline = time.monotonic() + timeout_seconds
        while error := submit_batch(connection, batch):
            if time.monotonic() > deadline:
                raise RuntimeError(f"a batch was refused for {timeout_seconds} s: {error!r}")
            time.sleep(0.05)


def read_cpu_seconds(process_id: int) -> float:
    fields = Path(f"/proc/{process_id}/stat").read_text().rpartition(")")[2].split()
    return (int(fields[11]) + int(fields[12])) / os.sysconf("SC_CLK_TCK")


def restart_unsupervised(cluster: Cluster) -> None:
    """Restarts every replica as a child of this script, so that `cluster.processes` has its process ID."""
    for name in cluster.replicas:
        cluster.run_action("stop", name)
        cluster.start_replicas(name)
        cluster.require_readiness(name)


class DelayProxy:
    """Forwards TCP connections to `target_address`, and delays each reply by `delay_seconds`."""

    def __init__(self, cluster: Cluster, target_address: str, delay_seconds: float) -> None:
        self.address, self.target_address = cluster.allocate_address(), target_address
        self.delay_seconds, loop = delay_seconds, asyncio.new_event_loop()
        loop.run_until_complete(asyncio.start_server(self.forward_connection, *parse_address(self.address)))
        threading.Thread(target=loop.run_forever, daemon=True).start()

    async def forward_connection(self, reader: asyncio.StreamReader, writer: asyncio.StreamWriter) -> None:
        try:
            server_reader, server_writer = await asyncio.open_connection(*parse_address(self.target_address))
        except OSError:
            writer.close()
            return
        copies = self.copy_bytes(reader, server_writer, 0), self.copy_bytes(server_reader, writer, self.delay_seconds)
        await asyncio.gather(*copies, return_exceptions=True)

    async def copy_bytes(self, reader: asyncio.StreamReader, writer: asyncio.StreamWriter, delay: float) -> None:
        loop = asyncio.get_running_loop()
        try:
            while data := await reader.read(65536):
                loop.call_later(delay, writer.write, data)
        finally:
            loop.call_later(delay, writer.close)
