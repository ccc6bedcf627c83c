"""The operations `flood` and `memory`, which make replicas refuse the recorded requests for lack of capacity."""

import asyncio
import contextlib
import functools
import itertools
import random
import re
import signal
from collections import Counter
from collections.abc import AsyncIterator, Awaitable, Callable
from typing import Any

from cluster import Cluster, Replica
from model import BULK_KEYSPACE
from recorder import Recorder

FLOOD_REQUEST_LENGTH = 10_000
FLOOD_REQUEST_COUNT = 8
FLOOD_CONNECTIONS_PER_REPLICA = 2
# The version, request ID and kind of a `BATCH` of updates, and the start of its reply. See docs/batch-format.md.
REQUEST_PREFIX = b"\x01\x7f\x00"
REPLY_PREFIX = b"\r\n\x7f"
FILL_PIPELINE_LENGTH = 1000
FILL_MEMBER_BYTES = 900
READ_BYTES = 1 << 20
REASON_PATTERN = re.compile(r"\[reason\W+(\w+)\]")


def count_refusal_reasons(events: list[dict[str, Any]]) -> Counter[str]:
    """Counts the recorded replies with each reason code."""
    replies = (reply for event in events if event["type"] == "exchange" for reply in event["replies"])
    messages = (reply.get("message", "") for reply in replies if isinstance(reply, dict))
    return Counter(f"reason_{match[1]}" for match in map(REASON_PATTERN.search, messages) if match)


@functools.lru_cache(maxsize=4)
def build_flood_requests(keyspace_name: str) -> list[bytes]:
    """Each request has `MAX key 1` for `FLOOD_REQUEST_LENGTH` keys of its own."""
    requests = []
    for request_index in range(FLOOD_REQUEST_COUNT):
        keys = (f"{keyspace_name}:{request_index}-{index}".encode() for index in range(FLOOD_REQUEST_LENGTH))
        payload = REQUEST_PREFIX + b"".join(b"\x03%c%s\x02" % (len(key), key) for key in keys)
        requests.append(b"*2\r\n$5\r\nBATCH\r\n$%d\r\n%s\r\n" % (len(payload), payload))
    return requests


class Overloads:
    def __init__(
        self,
        cluster: Cluster,
        recorder: Recorder,
        generator: random.Random,
        repeat_admin_request: Callable[[dict[str, Any]], Awaitable[bool]],
        period_end: asyncio.Event,
    ) -> None:
        self.cluster, self.recorder, self.generator = cluster, recorder, generator
        self.repeat_admin_request, self.period_end = repeat_admin_request, period_end
        self.keyspace_numbers = itertools.count()

    @contextlib.asynccontextmanager
    async def add_keyspace(self, lattice_type: str) -> AsyncIterator[str]:
        """Yields the name of a keyspace whose updates are urgent, and retires it afterwards."""
        name = f"{BULK_KEYSPACE}_urgent{next(self.keyspace_numbers)}"
        schema = f'[keyspaces.{name}]\ntype = "{lattice_type}"\nsealable = true\n'
        await self.repeat_admin_request({"request": "apply_schema", "schema": schema})
        yield name
        await self.repeat_admin_request({"request": "retire_keyspace", "keyspace": name, "discard_events": True})

    async def hold_flood(self) -> None:
        """Sends statistics, urgent updates or both to some replicas, as fast as they read them."""
        generator, replicas = self.generator, self.cluster.replicas
        async with self.add_keyspace("max") as urgent_name:
            while not self.period_end.is_set():
                names = generator.choice([[BULK_KEYSPACE]] * 2 + [[urgent_name], [BULK_KEYSPACE, urgent_name]])
                targets = generator.choice([replicas, generator.sample(replicas, generator.randint(1, 2))])
                with contextlib.suppress(TimeoutError):
                    async with asyncio.timeout(generator.uniform(2, 8)), asyncio.TaskGroup() as tasks:
                        for replica in generator.sample(replicas, generator.randint(0, 1)):
                            tasks.create_task(self.throttle_replica(replica))
                        for replica in targets * FLOOD_CONNECTIONS_PER_REPLICA:
                            tasks.create_task(self.flood_replica(replica, generator.choice(names)))

    async def flood_replica(self, replica: Replica, keyspace_name: str) -> None:
        requests = itertools.cycle(build_flood_requests(keyspace_name))
        while not self.period_end.is_set():
            if connection := await self.recorder.open_connection(replica, "flood"):
                with contextlib.closing(connection.writer), contextlib.suppress(OSError):
                    connection.writer.writelines(itertools.islice(requests, FLOOD_REQUEST_COUNT))
                    while not self.period_end.is_set() and (data := await connection.reader.read(READ_BYTES)):
                        connection.writer.writelines(itertools.islice(requests, data.count(REPLY_PREFIX)))
            await asyncio.sleep(0.1)

    async def throttle_replica(self, replica: Replica) -> None:
        """Lets `replica` run so rarely that its joins fall behind. The history has one pause."""
        if replica.is_reserved or not (process := replica.process):
            return
        replica.is_reserved = True
        self.cluster.pause_replicas([replica])
        try:
            # Another fault's heal can end the pause, after which `resume_replicas` sends no SIGCONT.
            while replica.pause_event and not self.period_end.is_set():
                process.send_signal(signal.SIGSTOP)
                await asyncio.sleep(0.05)
                process.send_signal(signal.SIGCONT)
                await asyncio.sleep(0.002)
        finally:
            self.cluster.resume_replicas([replica])
            replica.is_reserved = False

    async def fill_memory(self) -> None:
        """Adds members that cannot be evicted, until 3 s after the first refusal at `memory_limit_bytes`."""
        refused_since = None
        async with self.add_keyspace("set") as name:
            while not self.period_end.is_set() and (not refused_since or self.recorder.get_time() < refused_since + 3):
                members = (self.generator.randbytes(FILL_MEMBER_BYTES // 2).hex() for _ in range(FILL_PIPELINE_LENGTH))
                commands = [["SADD", f"{name}:{member[:3]}", member] for member in members]
                replies = await self.recorder.send_unrecorded(self.generator.choice(self.cluster.replicas), commands, 2)
                if not refused_since and "memory_limit" in str(replies):
                    refused_since = self.recorder.get_time()
                await asyncio.sleep(0.002)
