"""Stock cluster clients on two shards, through the failure of the replica that they use."""

from __future__ import annotations

import contextlib
import json
import subprocess
import time
from collections.abc import Callable, Iterator
from pathlib import Path
from typing import Any

import pytest
import redis

from latchdb.testing import LocalCluster, start_cluster

SCHEMA = """
keyspaces.wins = { type = "tally", progress_cap = 9, triggers.prize = { at_least = 2, groups = ["payer"] } }
keyspaces.shots = { type = "counter", progress_cap = 9 }
"""
# The slots of these tags are 3300 and 15495.
TAGS = ["{b}", "{a}"]
WAIT_SECONDS = 60

Reply = Any
SendCommand = Callable[..., Reply]


@pytest.fixture
def cluster(tmp_path: Path) -> Iterator[LocalCluster]:
    (tmp_path / "schema.toml").write_text(SCHEMA)
    with start_cluster(tmp_path / "schema.toml", arguments=["--shards", "2"]) as started_cluster:
        yield started_cluster


@contextlib.contextmanager
def open_redis_py(port: str) -> Iterator[SendCommand]:
    client: Any = redis.RedisCluster("127.0.0.1", int(port))

    def send_command(*words: object) -> object:
        if words[0] != "FEED":
            return client.execute_command(*words)
        return client.execute_command(*words, target_nodes=client.get_node_from_key(TAGS[int(str(words[4]))]))

    with client:
        yield send_command


@contextlib.contextmanager
def open_ioredis(port: str) -> Iterator[SendCommand]:
    def send_command(*words: object) -> object:
        assert process.stdout is not None
        print(json.dumps(words), file=process.stdin, flush=True)
        reply = json.loads(process.stdout.readline())
        if "error" in reply:
            raise redis.ResponseError(reply["error"])
        return reply["result"]

    command = ["node", str(Path(__file__).parent / "node/run-commands.js"), "ioredis-cluster", port]
    with subprocess.Popen(command, stdin=subprocess.PIPE, stdout=subprocess.PIPE, text=True) as process:
        yield send_command


@contextlib.contextmanager
def open_redis_cli(port: str) -> Iterator[SendCommand]:
    def send_command(*words: object) -> object:
        command = ["redis-cli", "-c", "--json", "-p", port, *map(str, words)]
        process = subprocess.run(command, capture_output=True, text=True, timeout=WAIT_SECONDS, check=False)
        if process.returncode != 0 or not process.stdout or process.stdout.startswith("error:"):
            raise redis.ResponseError(process.stdout + process.stderr)
        return json.loads(process.stdout)

    yield send_command


def retry_command(send_command: SendCommand, *words: object) -> Reply:
    """Repeats a command after the errors for which the manual asks for that."""
    deadline = time.monotonic() + WAIT_SECONDS
    while True:
        try:
            return send_command(*words)
        except (redis.ResponseError, redis.ConnectionError) as error:
            if time.monotonic() > deadline or not any(
                code in str(error).upper() for code in ("REFUSED", "UNKNOWN", "LAGGING")
            ):
                raise
            time.sleep(0.1)


@pytest.mark.parametrize("open_client", [open_redis_py, open_ioredis, open_redis_cli])
def test_client_pays_prizes_through_a_failure(
    cluster: LocalCluster, open_client: Callable[[str], contextlib.AbstractContextManager[SendCommand]]
) -> None:
    token, keys = "new", [f"wins:{tag}" for tag in TAGS]

    def run_command(*words: object) -> Reply:
        nonlocal token
        answer, token = retry_command(send_command, *words, "AFTER", token)
        return answer

    port = cluster.list_addresses("local-s0-1")[0].rpartition(":")[2]
    with open_client(port) as send_command, open_redis_cli(port) as send_cli_command:
        for key, tag in zip(keys, TAGS, strict=True):
            run_command("TALLY", key, "first")
            run_command("INCRBY", f"shots:{tag}", 3, "DOT", retry_command(send_command, "WRITER", f"shots:{tag}"), 1)
            assert run_command("PROGRESS", f"shots:{tag}") == 3

        master_port = send_cli_command("CLUSTER", "SLOTS")[1][2][1]
        [master] = [replica for replica in cluster.list_replicas() if replica.resp_address.endswith(f":{master_port}")]
        cluster.run_action("kill", master.name)
        for index, key in enumerate(keys):
            run_command("TALLY", key, "second")
            assert run_command("ALLOF", 2, "ATLEAST", key, 2, "ATLEAST", f"shots:{TAGS[index]}", 3) == 1
            [[event_key, _]] = run_command("FEED", "prize", "payer", "SHARD", index, 2)[1]
            assert event_key in (key, key.encode())
            run_command("FEEDACK", "prize", "payer", key)
            assert run_command("FEED", "prize", "payer", "SHARD", index, 2)[1] == []
