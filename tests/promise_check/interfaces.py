"""The interfaces other than plain RESP: HTTP, and the Python and Rust libraries, which send `BATCH` requests.

Each takes RESP commands, and returns the replies that RESP would give. The libraries retry and fail over.
"""

import asyncio
import importlib
import itertools
import json
import sys
from abc import ABC, abstractmethod
from pathlib import Path
from typing import Any

from cluster import LOOPBACK_HOST, Cluster, Replica
from items import Item, build_error, build_feed_page, build_item
from model import NO_REPLY, UPDATE_COMMANDS, Command, Reply

PYTHON_CLIENT_SOURCE = Path(__file__).resolve().parents[2] / "clients/python/src"
HTTP_TIMEOUT_S = 8
LIBRARY_TIMEOUT_S = 6
MAX_LINE_BYTES = 1 << 24
PYTHON_CLASS_NAMES = {
    "incrby": "Increment",
    "sadd": "Add",
    "feedack": "FeedAck",
    "atleast": "AtLeast",
    "atmost": "AtMost",
    "allof": "AllOf",
    "anyof": "AnyOf",
    "rank": "FinalRank",
}


def is_update(command: Command) -> bool:
    return command[0] in UPDATE_COMMANDS or command[0] in ("RULE", "FEEDACK")


class Interface(ABC):
    name: str

    def __init__(self, cluster: Cluster) -> None:
        self.cluster = cluster

    @abstractmethod
    async def send_request(self, replica: Replica, commands: list[Command], token: str) -> tuple[list[Reply], str]:
        """Sends one query, or one batch of updates. Returns a reply for each command, and the next token."""

    async def close_clients(self) -> None:
        return

    def list_addresses(self, replica: Replica) -> tuple[str, ...]:
        """Returns the address of `replica`, then those of its region, and then the others, of all shards."""
        others = sorted(self.cluster.list_other_replicas([replica]), key=lambda other: other.region != replica.region)
        return tuple(member.address for member in [replica, *others])


class HttpInterface(Interface):
    name = "http"

    async def send_request(self, replica: Replica, commands: list[Command], token: str) -> tuple[list[Reply], str]:
        items = [self.quote_integers(build_item(command)) for command in commands]
        kind = "updates" if is_update(commands[0]) else "queries"
        wait = {"wait_ms": items[0].pop("wait_ms")} if "wait_ms" in items[0] else {}
        try:
            async with asyncio.timeout(HTTP_TIMEOUT_S):
                body = await self.post_json(replica, f"/v1/{kind}", {kind: items, "after": token, **wait})
        except (OSError, asyncio.IncompleteReadError):
            return [NO_REPLY] * len(commands), token
        if "results" not in body:
            return [build_error(body["error"]["code"], body["error"]["message"])] * len(commands), token
        return list(map(self.convert_result, body["results"])), body.get("token") or token

    async def post_json(self, replica: Replica, path: str, body: Item) -> Item:
        content, cluster = json.dumps(body), self.cluster
        lines = [f"POST {path} HTTP/1.1", f"Host: {LOOPBACK_HOST}", "Content-Type: application/json"]
        lines += [f"Authorization: Bearer {cluster.auth_token}"] * bool(cluster.auth_token)
        reader, writer = await asyncio.open_connection(LOOPBACK_HOST, replica.http_port, ssl=cluster.ssl_context)
        try:
            writer.write("\r\n".join([*lines, f"Content-Length: {len(content)}", "", content]).encode())
            header = (await reader.readuntil(b"\r\n\r\n")).lower()
            return json.loads(await reader.readexactly(int(header.partition(b"content-length:")[2].split()[0])))
        finally:
            writer.transport.abort()

    def quote_integers(self, item: Item) -> Item:
        if "conditions" in item:
            return item | {"conditions": list(map(self.quote_integers, item["conditions"]))}
        return item | {name: str(item[name]) for name in ("amount", "value", "score", "threshold") if name in item}

    def convert_value(self, value: str | list[Any] | None) -> Reply:
        if isinstance(value, str):
            return int(value)
        return [entry if isinstance(entry, str) else [entry["name"], int(entry["value"])] for entry in value or []]

    def convert_result(self, result: Item) -> Reply:
        match status := result["status"]:
            case "acknowledged" | "yes" | "not_yet_known":
                return {"acknowledged": "OK", "yes": 1}.get(status)
            case "never" | "conflict":
                return build_error(status.upper())
            case "progress":
                return int(result["lower_bound"])
            case "top":
                return list(map(int, result["scores"]))
            case "reached":
                return [[entry["member"], int(entry["lower_bound"])] for entry in result["members"]]
            case "filled" | "disputed":
                return result["indexes"]
            case "final":
                return self.convert_value(result["value"])
            case "rank":
                return [int(result["rank"]), int(result["score"])]
            case "conflicts":
                return [[slot["index"], slot["candidates"]] for slot in result["slots"]]
            case "feed":
                events = [[event["key"], event["event_id"], event.get("position")] for event in result["events"]]
                return build_feed_page(result["cursor"], events)
        return build_error(result["error"]["code"], result["error"]["message"])


class PythonInterface(Interface):
    name = "python"

    def __init__(self, cluster: Cluster) -> None:
        super().__init__(cluster)
        sys.path.insert(0, str(PYTHON_CLIENT_SOURCE))
        self.library = importlib.import_module("latchdb")
        self.clients: dict[tuple[str, ...], Any] = {}

    async def send_request(self, replica: Replica, commands: list[Command], token: str) -> tuple[list[Reply], str]:
        library, addresses = self.library, self.list_addresses(replica)
        if addresses not in self.clients:
            options = library.ClientOptions(
                ca_file=self.cluster.ca_file,
                auth_token=self.cluster.auth_token,
                request_timeout_seconds=LIBRARY_TIMEOUT_S,
            )
            self.clients[addresses] = library.AsyncClient(addresses, options)
        client, items = self.clients[addresses].create_session(token), list(map(build_item, commands))
        wait_seconds = items[0].pop("wait_ms", 0) / 1000
        values = list(map(self.build_value, items))
        replies: list[Reply] = ["OK"] * len(commands)
        try:
            if not is_update(commands[0]):
                replies = [self.convert_answer(await client.submit_query(values[0], wait_seconds=wait_seconds))]
            elif len(values) == 1:
                await client.submit_update(values[0])
            else:
                await client.submit_updates(values)
        except library.CommandError as error:
            replies = [build_error(error.code, error.message)] * len(commands)
        except library.BatchError as error:
            for index, failure in error.failures.items():
                replies[index] = build_error(failure.code, failure.message)
        return replies, client.export_session()

    async def close_clients(self) -> None:
        while self.clients:
            await self.clients.popitem()[1].close()

    def build_value(self, item: Item) -> object:
        command, library = item.pop("command"), self.library
        value_type = getattr(library, PYTHON_CLASS_NAMES.get(command, command.title()))
        if "conditions" in item:
            return value_type(*map(self.build_value, item["conditions"]))
        if writer_id := item.pop("writer_id", None):
            writer = library.Writer(int(writer_id), self.cluster.writer_issuers[writer_id].region)
            item["dot"] = library.Dot(writer, item.pop("sequence"))
        if "threshold" in item:
            item["bound"] = item.pop("threshold")
        if "slots" in item:
            item["slots"] = {slot["index"]: slot["value"] for slot in item["slots"]}
        if "cursor" in item:
            item["cursor"] = item["cursor"].encode("latin-1")
        return value_type(**item)

    def convert_answer(self, answer: Reply) -> Reply:
        library = self.library
        match answer:
            case library.Yes():
                return 1
            case library.NotYetKnown():
                return None
            case library.Never() | library.Conflict():
                return build_error(type(answer).__name__.upper())
            case library.Sealed():
                return self.convert_answer([] if answer.value is None else answer.value)
            case library.ReachedPage():
                return self.convert_answer(answer.members)
            case library.Rank():
                return [answer.rank, answer.score]
            case library.DisputedSlot():
                return [answer.index, self.convert_answer(answer.candidates)]
            case library.FeedPage():
                events = [[event.key.decode(), event.event_id, event.position] for event in answer.events]
                return build_feed_page(answer.cursor.decode("latin-1"), events)
            case dict():
                return [[name.decode(), value] for name, value in answer.items()]
            case list():
                return list(map(self.convert_answer, answer))
        return answer.decode() if isinstance(answer, bytes) else answer


class RustInterface(Interface):
    """Uses `conformance_driver --concurrent`, which must be in `examples/` beside the executable `latchdb`."""

    name = "rust"

    def __init__(self, cluster: Cluster) -> None:
        super().__init__(cluster)
        self.binary = cluster.binary.parent / "examples/conformance_driver"
        if not self.binary.exists():
            sys.exit(f"{self.binary} does not exist: run `cargo build --release -p latchdb-client --examples`")
        self.driver_task: asyncio.Task[int] | None = None
        self.requests: asyncio.Queue[Item | None] = asyncio.Queue()
        self.responses: dict[object, asyncio.Future[Item]] = {}
        self.request_ids = itertools.count()

    async def send_request(self, replica: Replica, commands: list[Command], token: str) -> tuple[list[Reply], str]:
        request = {
            "id": next(self.request_ids),
            "addresses": self.list_addresses(replica),
            "ca_file": self.cluster.ca_file,
            "auth_token": self.cluster.auth_token,
            "timeout_seconds": LIBRARY_TIMEOUT_S,
            "session": token,
            "steps": [item | {"writer_id": int(item.get("writer_id", 0))} for item in map(build_item, commands)],
        }
        if self.driver_task is None:
            self.driver_task = asyncio.create_task(self.run_driver())
        future = self.responses[request["id"]] = asyncio.get_running_loop().create_future()
        self.requests.put_nowait(request)
        await asyncio.wait([future, self.driver_task], return_when=asyncio.FIRST_COMPLETED)
        if not future.done():
            raise RuntimeError(f"{self.binary} exited with status {self.driver_task.result()}")
        return list(map(self.convert_result, future.result()["results"])), future.result()["session"]

    async def run_driver(self) -> int:
        """Passes `requests` to a process, and resolves `responses`. Returns the exit status."""
        pipe = asyncio.subprocess.PIPE
        process = await asyncio.create_subprocess_exec(
            self.binary, "--concurrent", stdin=pipe, stdout=pipe, limit=MAX_LINE_BYTES
        )
        assert process.stdin and process.stdout

        async def write_requests(writer: asyncio.StreamWriter) -> None:
            while request := await self.requests.get():
                writer.write(json.dumps(request).encode() + b"\n")
            writer.close()

        writer_task = asyncio.create_task(write_requests(process.stdin))
        async for line in process.stdout:
            response = json.loads(line)
            self.responses.pop(response["id"]).set_result(response)
        writer_task.cancel()
        return await process.wait()

    async def close_clients(self) -> None:
        if self.driver_task:
            self.requests.put_nowait(None)
            await self.driver_task
            self.driver_task = None

    def convert_result(self, result: str | Item) -> Reply:
        if isinstance(result, str):
            return {"ok": "OK", "yes": 1, "not_yet_known": None}[result]
        if "error" in result:
            return build_error(result["error"], result.get("message", ""))
        if "events" in result:
            return build_feed_page(**result)
        (value,) = result.values()
        return value


INTERFACE_TYPES = {interface.name: interface for interface in (HttpInterface, PythonInterface, RustInterface)}
