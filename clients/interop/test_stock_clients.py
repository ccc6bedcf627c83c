"""Stock clients with default settings. redis-py and ioredis reconnect and resend without telling the application."""

from __future__ import annotations

import contextlib
import json
import re
import subprocess
import uuid
from collections.abc import Callable, Iterator
from functools import partial
from pathlib import Path
from typing import Any

import pytest
import redis

from latchdb.testing import DroppingProxy, LocalCluster, start_cluster

DIRECTORY = Path(__file__).parent
MAX_WAIT_MS = 4_000
"""Below the default timeout of redis-py, which resends a command that takes longer."""

RunCommand = Callable[..., Any]
"""Returns the reply with strings as `str`, or raises `redis.ResponseError`. Lists are sent as a transaction."""


@contextlib.contextmanager
def open_redis_py(port: int) -> Iterator[RunCommand]:
    def decode_reply(reply: object) -> object:
        if isinstance(reply, list):
            return [decode_reply(element) for element in reply]
        return reply.decode() if isinstance(reply, bytes) else reply

    def run_command(*arguments: object) -> object:
        if not isinstance(arguments[0], list):
            return decode_reply(client.execute_command(*arguments))
        pipeline = client.pipeline()
        for command in arguments:
            assert isinstance(command, list)
            pipeline.execute_command(*command)
        return decode_reply(pipeline.execute())

    client: Any
    with redis.Redis(host="127.0.0.1", port=port) as client:
        yield run_command


@contextlib.contextmanager
def open_node_client(library: str, port: int) -> Iterator[RunCommand]:
    def run_command(*arguments: object) -> object:
        assert process.stdout is not None
        print(json.dumps(arguments), file=process.stdin, flush=True)
        reply = json.loads(process.stdout.readline())
        if "error" in reply:
            raise redis.ResponseError(reply["error"])
        return reply["result"]

    assert (DIRECTORY / "node/node_modules").exists(), f"{library} is not installed: run scripts/test-clients"
    command = ["node", str(DIRECTORY / "node/run-commands.js"), library, str(port)]
    with subprocess.Popen(command, stdin=subprocess.PIPE, stdout=subprocess.PIPE, text=True) as process:
        yield run_command
        process.communicate()
    assert process.returncode == 0


CLIENTS: dict[str, Callable[[int], contextlib.AbstractContextManager[RunCommand]]] = {
    "redis-py": open_redis_py,
    "ioredis": partial(open_node_client, "ioredis"),
    "node-redis": partial(open_node_client, "node-redis"),
}


def wait_for_answer(run_command: RunCommand, *query: object) -> Any:  # noqa: ANN401 (as in RunCommand)
    for _ in range(15):
        if (reply := run_command(*query, "WAIT", MAX_WAIT_MS)) is not None:
            return reply
    raise TimeoutError(f"{query} is still undecided")


@pytest.fixture(scope="module")
def cluster() -> Iterator[LocalCluster]:
    with start_cluster(DIRECTORY / "conformance/schema.toml", ["eu", "us"]) as started_cluster:
        yield started_cluster


@pytest.fixture
def proxy(cluster: LocalCluster) -> Iterator[DroppingProxy]:
    """It targets the last replica, whose writer IDs are beyond the integers that JavaScript represents exactly."""
    with DroppingProxy(cluster.list_addresses("us-3")[0]) as started_proxy:
        yield started_proxy


@pytest.fixture(params=["redis-py", "ioredis"])
def run_command(request: pytest.FixtureRequest, proxy: DroppingProxy) -> Iterator[RunCommand]:
    with CLIENTS[request.param](proxy.port) as opened_client:
        yield opened_client


@pytest.fixture
def name() -> str:
    return uuid.uuid4().hex


def test_documented_waits_end_before_the_default_timeout() -> None:
    root = DIRECTORY.parents[1]
    paths = [root / "README.md", *root.glob("docs/*.md"), *root.glob("examples/*/*.py"), *root.glob("examples/*/*.md")]
    waits = [
        (int(text), path.name) for path in paths for text in re.findall(r'\bWAIT[", ]+(\d[\d_]*)', path.read_text())
    ]
    assert max(waits)[0] <= MAX_WAIT_MS, max(waits)


@pytest.mark.parametrize("run_command", CLIENTS, indirect=True)
def test_undecided_wait_is_sent_once_and_a_decided_one_is_a_pair(
    run_command: RunCommand, proxy: DroppingProxy, name: str
) -> None:
    key = f"rounds:{name}"
    assert run_command("FINAL", key, "WAIT", MAX_WAIT_MS, "AFTER", "new") is None
    assert proxy.count_requests(key.encode()) == 1
    for index, winner in enumerate(["ada", "bob"]):
        run_command("FILL", key, index, winner)
    value, token = wait_for_answer(run_command, "FINAL", key, "AFTER", "new")
    assert value == ["ada", "bob"]
    assert run_command("FINAL", key, "AFTER", token)[0] == value


@pytest.mark.parametrize("run_command", CLIENTS, indirect=True)
def test_pays_a_prize_and_seals_a_round(run_command: RunCommand, name: str) -> None:
    assert run_command("SESSION", "NEW") == "OK"
    for event_id in ("match-1", "match-2", "match-2"):
        assert run_command("TALLY", f"wins:{name}", event_id) == "OK"
    assert run_command("ATLEAST", f"wins:{name}", 3) is None
    run_command("TALLY", f"wins:{name}", "match-3")
    assert run_command("ATLEAST", f"wins:{name}", 3) == 1
    assert [key for key, _ in run_command("FEED", "prize", "payer")[1]] == [f"wins:{name}"]
    assert run_command("FEEDACK", "prize", "payer", f"wins:{name}") == "OK"
    assert run_command("FEED", "prize", "payer")[1] == []

    run_command("FILL", f"rounds:{name}", 0, "ada")
    assert run_command("FINAL", f"rounds:{name}") is None
    run_command("FILL", f"rounds:{name}", 1, "bob")
    assert wait_for_answer(run_command, "FINAL", f"rounds:{name}") == ["ada", "bob"]

    for index, winner in [(0, "ada"), (0, "cy"), (1, "bob")]:
        run_command("FILL", f"rounds:{name}-disputed", index, winner)
    with pytest.raises(redis.ResponseError, match=r"^CONFLICT"):
        wait_for_answer(run_command, "FINAL", f"rounds:{name}-disputed")


def test_resent_updates_count_once(run_command: RunCommand, proxy: DroppingProxy, name: str) -> None:
    updates = {
        f"shots:{name}": ["INCRBY", f"shots:{name}", 5, "DOT", run_command("WRITER"), 1],
        f"points:{name}": ["TALLY", f"points:{name}", "match-1", 5],
    }
    for key, update in updates.items():
        proxy.drop_replies(key.encode(), count=2)
        assert run_command(*update) == "OK"
        assert proxy.count_requests(key.encode()) == 3
        run_command("SEAL", key)
        assert wait_for_answer(run_command, "FINAL", key, "AFTER", "new")[0] == 5


def test_increments_of_different_writers_all_count(run_command: RunCommand, name: str) -> None:
    for _ in range(50):
        assert run_command("INCRBY", f"shots:{name}", 1, "DOT", run_command("WRITER"), 1) == "OK"
    run_command("SEAL", f"shots:{name}")
    assert wait_for_answer(run_command, "FINAL", f"shots:{name}", "AFTER", "new")[0] == 50


def test_increment_without_a_dot_is_rejected(run_command: RunCommand, name: str) -> None:
    with pytest.raises(redis.ResponseError, match="missing DOT"):
        run_command("INCRBY", f"shots:{name}", 5)


def test_transaction_raises_an_error_and_has_no_effect(run_command: RunCommand, name: str) -> None:
    key = f"wins:{name}"
    with pytest.raises(redis.ResponseError, match="transactions are not supported"):
        run_command(["TALLY", key, "match-1"], ["ATLEAST", key, 0, "AFTER", "new"])
    assert run_command("ATLEAST", key, 1, "AFTER", "new") is None


@pytest.mark.parametrize(
    "command",
    [
        "EXEC",
        "DISCARD",
        "WATCH wins:a",
        "SELECT 1",
        "SUBSCRIBE a b",
        "PSUBSCRIBE a b",
        "UNSUBSCRIBE a b",
        "MONITOR",
        "HELLO 4",
        "CLIENT TRACKING ON",
        "CLIENT REPLY OFF",
        "CLIENT REPLY SKIP",
    ],
)
def test_refused_command_does_not_shift_later_replies(run_command: RunCommand, command: str, name: str) -> None:
    with pytest.raises(redis.ResponseError):
        run_command(*command.split())
    assert run_command("ECHO", name) == name


def test_reset_ends_the_session(run_command: RunCommand, name: str) -> None:
    assert [run_command("SESSION", "NEW"), run_command("RESET")] == ["OK", "RESET"]
    with pytest.raises(redis.ResponseError, match=r"^NOSESSION .*AFTER"):
        run_command("ATLEAST", f"wins:{name}", 1)
    assert run_command("ATLEAST", f"wins:{name}", 1, "AFTER", "new") is None


def test_set_addition_does_not_claim_that_its_member_is_new(run_command: RunCommand, name: str) -> None:
    assert [run_command("SADD", f"badges:{name}", "gold") for _ in range(2)] == [0, 0]
    assert run_command("CONTAINS", f"badges:{name}", "gold", "AFTER", "new")[0] == 1


def test_silent_reconnect_to_a_lagging_replica_gives_no_older_answer(
    cluster: LocalCluster, run_command: RunCommand, proxy: DroppingProxy, name: str
) -> None:
    key = f"wins:{name}"
    cluster.run_action("partition", "eu", "us")
    try:
        run_command("SESSION", "NEW")
        run_command("TALLY", key, "match-1")
        assert run_command("PROGRESS", key) == 1
        token = run_command("SESSION")

        proxy.set_target(cluster.list_addresses("eu-1")[0])
        proxy.drop_replies(b"PROGRESS")
        with pytest.raises(redis.ResponseError, match=r"^NOSESSION"):
            run_command("PROGRESS", key)
        with pytest.raises(redis.ResponseError, match=r"^LAGGING"):
            run_command("PROGRESS", key, "AFTER", token)
        assert run_command("PROGRESS", key, "AFTER", "new")[0] == 0, "expected the replica to hold an older value"
    finally:
        cluster.run_action("heal")
    assert wait_for_answer(run_command, "ATLEAST", key, 1, "AFTER", token)[0] == 1
