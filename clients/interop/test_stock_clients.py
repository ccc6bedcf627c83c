"""redis-py and ioredis with their default settings, which reconnect and resend without telling the application."""

from __future__ import annotations

import contextlib
import json
import subprocess
import uuid
from collections.abc import Callable, Iterator
from pathlib import Path
from typing import Any

import pytest
import redis

from latchdb.testing import DroppingProxy, LocalCluster, start_cluster

DIRECTORY = Path(__file__).parent
WAIT_MS = 60_000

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
def open_ioredis(port: int) -> Iterator[RunCommand]:
    def run_command(*arguments: object) -> object:
        assert process.stdout is not None
        print(json.dumps(arguments), file=process.stdin, flush=True)
        reply = json.loads(process.stdout.readline())
        if "error" in reply:
            raise redis.ResponseError(reply["error"])
        return reply["result"]

    assert (DIRECTORY / "ioredis/node_modules").exists(), "ioredis is not installed: run scripts/test-clients"
    command = ["node", str(DIRECTORY / "ioredis/run-commands.js"), str(port)]
    with subprocess.Popen(command, stdin=subprocess.PIPE, stdout=subprocess.PIPE, text=True) as process:
        yield run_command
        process.communicate()
    assert process.returncode == 0


@pytest.fixture(scope="module")
def cluster() -> Iterator[LocalCluster]:
    with start_cluster(DIRECTORY / "conformance/schema.toml", ["eu", "us"]) as started_cluster:
        yield started_cluster


@pytest.fixture
def proxy(cluster: LocalCluster) -> Iterator[DroppingProxy]:
    """It targets the last replica, whose writer IDs are beyond the integers that JavaScript represents exactly."""
    with DroppingProxy(cluster.list_addresses("us-3")[0]) as started_proxy:
        yield started_proxy


@pytest.fixture(params=[open_redis_py, open_ioredis], ids=["redis-py", "ioredis"])
def run_command(request: pytest.FixtureRequest, proxy: DroppingProxy) -> Iterator[RunCommand]:
    with request.param(proxy.port) as opened_client:
        yield opened_client


@pytest.fixture
def name() -> str:
    return uuid.uuid4().hex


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
    assert run_command("FINAL", f"rounds:{name}", "WAIT", WAIT_MS) == ["ada", "bob"]

    for index, winner in [(0, "ada"), (0, "cy"), (1, "bob")]:
        run_command("FILL", f"rounds:{name}-disputed", index, winner)
    with pytest.raises(redis.ResponseError, match=r"^CONFLICT"):
        run_command("FINAL", f"rounds:{name}-disputed", "WAIT", WAIT_MS)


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
        assert run_command("FINAL", key, "WAIT", WAIT_MS, "AFTER", "new")[0] == 5


def test_increments_of_different_writers_all_count(run_command: RunCommand, name: str) -> None:
    for _ in range(50):
        assert run_command("INCRBY", f"shots:{name}", 1, "DOT", run_command("WRITER"), 1) == "OK"
    run_command("SEAL", f"shots:{name}")
    assert run_command("FINAL", f"shots:{name}", "WAIT", WAIT_MS, "AFTER", "new")[0] == 50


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
    assert run_command("ATLEAST", key, 1, "WAIT", WAIT_MS, "AFTER", token)[0] == 1
