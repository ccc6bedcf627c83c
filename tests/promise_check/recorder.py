"""A RESP2 client without retries that records every attempt."""

import asyncio
import itertools
import json
import random
import ssl
import time
from collections import defaultdict
from collections.abc import Sequence
from dataclasses import dataclass, field
from pathlib import Path
from typing import Any

from cluster import LOOPBACK_HOST, Cluster, Replica
from interfaces import Interface, is_update
from model import LIBRARY_NAMES, NO_REPLY, Command, Reply

CONNECT_TIMEOUT_S = 1.0
REPLY_TIMEOUT_S = 8.0
REPLY_POLL_INTERVAL_S = 0.01
MISROUTING_PROBABILITY = 0.1
READ_ITERATION_COUNT = 3  # Of the event loop, from a readable socket until its reader has run.
ERROR_CODES_WITH_TOKEN = frozenset({"NEVER", "CONFLICT", "SEALED", "RETIRED", "DUPLICATE"})

Event = dict[str, Any]


def get_error_code(reply: Reply) -> str | None:
    return reply.get("error") if isinstance(reply, dict) else None


def save_history(events: Sequence[Event], path: Path) -> None:
    with path.open("w") as file:
        file.writelines(json.dumps(event) + "\n" for event in events)


def load_history(path: Path) -> list[Event]:
    with path.open() as file:
        return [json.loads(line) for line in file]


@dataclass
class Timing:
    """Has an entry for each command of a pipeline. A busy client reads late, so an arrival has only a lower bound."""

    send_times: list[float] = field(default_factory=list)
    earliest_arrival_times: list[float] = field(default_factory=list)


class Connection:
    def __init__(self, reader: asyncio.StreamReader, writer: asyncio.StreamWriter) -> None:
        self.reader, self.writer = reader, writer

    def send_commands(self, commands: Sequence[Command]) -> None:
        parts = []
        for command in commands:
            parts.append(f"*{len(command)}\r\n")
            parts += [f"${len(argument)}\r\n{argument}\r\n" for argument in map(str, command)]
        self.writer.write("".join(parts).encode())

    async def read_replies(self, replies: list[Reply], reply_count: int) -> None:
        for _ in range(reply_count):
            replies.append(await self.read_reply())

    async def read_reply(self) -> Reply:
        line = await self.reader.readuntil(b"\r\n")
        marker, text = line[:1], line[1:-2].decode()
        if marker == b"+":
            return text
        if marker == b"-":
            code, _, message = text.partition(" ")
            return {"error": code, "message": message}
        if marker == b":":
            return int(text)
        if text == "-1":
            return None
        if marker == b"$":
            return (await self.reader.readexactly(int(text) + 2))[:-2].decode()
        if marker == b"*":
            return [await self.read_reply() for _ in range(int(text))]
        raise ValueError(f"invalid RESP2 reply {line!r}")


class Recorder:
    cluster: Cluster  # Assigned before the first request, since a `Cluster` needs `record_event`.

    def __init__(self) -> None:
        self.events: list[Event] = []
        self.start_time = time.monotonic()
        self.idle_connections: defaultdict[tuple[str, str], list[Connection]] = defaultdict(list)
        self.session_count = 0
        self.ssl_context: ssl.SSLContext | None = None
        self.auth_token: str | None = None

    def get_time(self) -> float:
        return round(time.monotonic() - self.start_time, 6)

    def record_event(self, event_type: str, **fields: object) -> Event:
        event = {"type": event_type, "time": self.get_time(), **fields}
        self.events.append(event)
        return event

    def create_session(self, is_terminal: bool = False) -> "Session":
        self.session_count += 1
        return Session(self, f"{'terminal' if is_terminal else 's'}{self.session_count}")

    async def open_connection(self, replica: Replica, pool_name: str) -> Connection | None:
        pool = self.idle_connections[replica.name, pool_name]
        while pool and (pool[-1].reader.at_eof() or pool[-1].writer.is_closing()):
            pool.pop().writer.close()
        if pool:
            return pool.pop()
        try:
            async with asyncio.timeout(CONNECT_TIMEOUT_S):
                connection = Connection(
                    *await asyncio.open_connection(LOOPBACK_HOST, replica.resp_port, ssl=self.ssl_context)
                )
                if self.auth_token:
                    connection.send_commands([["AUTH", self.auth_token]])
                    if (reply := await connection.read_reply()) != "OK":
                        raise ValueError(f"AUTH at {replica.name} replied {reply}")
                return connection
        except (OSError, asyncio.IncompleteReadError):
            return None

    async def exchange_commands(
        self,
        replica: Replica,
        connection: Connection,
        pool_name: str,
        commands: Sequence[Command],
        timeout_s: float,
        timing: Timing | None = None,
    ) -> list[Any]:
        """Returns one reply for each command, and NO_REPLY after a timeout or a disconnection."""
        replies: list[Reply] = []
        try:
            async with asyncio.timeout(timeout_s):
                if timing:
                    await self.exchange_fragments(connection, commands, replies, timing)
                else:
                    connection.send_commands(commands)
                    await connection.read_replies(replies, len(commands))
            self.idle_connections[replica.name, pool_name].append(connection)
        except (OSError, asyncio.IncompleteReadError):
            connection.writer.transport.abort()
        return replies + [NO_REPLY] * (len(commands) - len(replies))

    async def exchange_fragments(
        self, connection: Connection, commands: Sequence[Command], replies: list[Reply], timing: Timing
    ) -> None:
        """Sends each command separately, and fills `replies` and `timing`."""
        for command in commands:
            connection.send_commands([command])
            timing.send_times.append(self.get_time())
            if random.random() < 0.3:
                await asyncio.sleep(0.001)
        reader_task = asyncio.create_task(connection.read_replies(replies, len(commands)))
        timing.earliest_arrival_times = [0] * len(commands)
        try:
            while not reader_task.done():
                poll_time = self.get_time()
                await asyncio.wait([reader_task], timeout=REPLY_POLL_INTERVAL_S)
                for _ in range(READ_ITERATION_COUNT):
                    await asyncio.sleep(0)
                timing.earliest_arrival_times[len(replies) :] = [poll_time] * (len(commands) - len(replies))
            await reader_task
        finally:
            reader_task.cancel()

    async def send_unrecorded(self, replica: Replica, commands: Sequence[Command], timeout_s: float) -> list[Any]:
        if connection := await self.open_connection(replica, "stateless"):
            return await self.exchange_commands(replica, connection, "stateless", commands, timeout_s)
        return [NO_REPLY] * len(commands)

    async def send_admin_request(self, replica: Replica, request: dict[str, Any]) -> dict[str, Any]:
        (reply,) = await self.send_unrecorded(replica, [["ADMIN", json.dumps(request)]], REPLY_TIMEOUT_S)
        return json.loads(reply) if isinstance(reply, str) else reply

    async def get_status(self, replica: Replica, include_digest: bool = False) -> dict[str, Any] | None:
        reply = await self.send_admin_request(replica, {"request": "get_status", "include_digest": include_digest})
        return reply.get("status")


class Session:
    """Issues one request at a time, to any replica, and carries the session token between them.

    A request is two events: `send` and `exchange`. They are in the history in the order of their occurrence.
    """

    def __init__(self, recorder: Recorder, name: str) -> None:
        self.recorder, self.name, self.token = recorder, name, "new"
        self.interface: Interface | None = None  # None is plain RESP.

    def route_command(self, replica: Replica, command: Command) -> tuple[Replica, Command]:
        """Selects the counterpart of `replica` in the shard of the first key. A FEED reads the shard of `replica`."""
        cluster = self.recorder.cluster
        if cluster.shard_map.shard_count == 1:
            return replica, command
        if command[0] == "FEED":
            command = cluster.shard_map.restrict_feed(command, replica.shard)
        if self.interface and self.interface.name in LIBRARY_NAMES:
            return replica, command
        return cluster.find_counterpart(replica, cluster.shard_map.list_owners(command)[0]), command

    async def execute_command(self, replica: Replica, command: Command, donor: "Session | None" = None) -> Reply:
        """Sometimes asks another shard first, like a client with a stale map."""
        replica, command = self.route_command(replica, command)
        cluster = self.recorder.cluster
        other = cluster.find_counterpart(replica, random.randrange(cluster.shard_map.shard_count))
        if (
            other is not replica
            and other.process
            and not other.pause_event
            and random.random() < MISROUTING_PROBABILITY
        ):
            await self.send_command(other, command, donor)
        return await self.send_command(replica, command, donor)

    async def execute_pipeline(
        self, replica: Replica, commands: list[Command], timeout_s: float = REPLY_TIMEOUT_S, is_fragmented: bool = False
    ) -> list[Any]:
        """Sends all of `commands` to the shard of the first, and then those that got MOVED to the next."""
        replies = await self.send_pipeline(
            self.route_command(replica, commands[0])[0], commands, timeout_s, is_fragmented
        )
        indexes = [index for index, reply in enumerate(replies) if index and get_error_code(reply) == "MOVED"]
        if indexes:
            moved = await self.execute_pipeline(replica, [commands[index] for index in indexes], timeout_s)
            for index, reply in zip(indexes, moved, strict=True):
                replies[index] = reply
        return replies

    async def execute_requests(self, interface: Interface, replica: Replica, commands: list[Command]) -> list[Reply]:
        """Sends consecutive updates as one request, and each query as one. Each request is an exchange."""
        replies = []
        for are_updates, group in itertools.groupby(commands, is_update):
            for request in [list(group)] if are_updates else [[command] for command in group]:
                start, request_id = self.record_send()
                is_feedack = request[0][0] == "FEEDACK"  # Each of its keys is an update.
                items = [[*request[0][:3], key] for key in request[0][3:]] if is_feedack else request
                results, self.token = await interface.send_request(replica, items, self.token)
                if is_feedack:
                    results = [next(filter(get_error_code, results), "OK")]
                self.record_exchange(replica, start, request_id, request, results, True, None, interface.name)
                replies += results
        return replies

    async def send_command(self, replica: Replica, command: Command, donor: "Session | None") -> Reply:
        """Passes the token with AFTER, and also that of `donor`."""
        if self.interface and not donor:
            return (await self.execute_requests(self.interface, replica, [command]))[0]
        connection = await self.recorder.open_connection(replica, "stateless")
        if connection is None:
            return NO_REPLY
        request = [*command, "AFTER", self.token, *(["AFTER", donor.token] if donor else [])]
        start, request_id = self.record_send()
        (reply,) = await self.recorder.exchange_commands(replica, connection, "stateless", [request], REPLY_TIMEOUT_S)
        if get_error_code(reply) in ERROR_CODES_WITH_TOKEN:
            reply["message"], _, self.token = reply["message"].rpartition(" ")
        elif isinstance(reply, list):
            reply, self.token = reply
        self.record_exchange(replica, start, request_id, [command], [reply], True, donor)
        return reply

    async def send_pipeline(
        self, replica: Replica, commands: list[Command], timeout_s: float, is_fragmented: bool
    ) -> list[Any]:
        """Passes the token with SESSION."""
        if self.interface:
            return await self.execute_requests(self.interface, replica, commands)
        connection = await self.recorder.open_connection(replica, "session")
        if connection is None:
            return [NO_REPLY] * len(commands)
        pipeline = [["SESSION", "NEW"], ["SESSION", self.token], *commands, ["SESSION"]]
        start, request_id = self.record_send()
        timing = Timing() if is_fragmented else None
        replies = await self.recorder.exchange_commands(replica, connection, "session", pipeline, timeout_s, timing)
        has_token = replies[1] == "OK" and isinstance(replies[-1], str)
        if has_token:
            self.token = replies[-1]
        exchange = self.record_exchange(replica, start, request_id, commands, replies[2:-1], has_token, None)
        if timing:
            exchange |= {name: times[2:] for name, times in vars(timing).items()}
        return replies[2:-1]

    def record_send(self) -> tuple[float, int]:
        request_id = len(self.recorder.events)
        return self.recorder.record_event("send", id=request_id)["time"], request_id

    def record_exchange(
        self,
        replica: Replica,
        start: float,
        request_id: int,
        commands: list[Command],
        replies: list[Any],
        has_token: bool,
        donor: "Session | None",
        interface_name: str = "resp",
    ) -> Event:
        return self.recorder.record_event(
            "exchange",
            id=request_id,
            start=start,
            session=self.name,
            replica=replica.name,
            commands=commands,
            replies=replies,
            has_token=has_token,
            interface=interface_name,
            donor=donor and donor.name,
        )
