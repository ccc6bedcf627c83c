"""Counter traffic from redis-py clients with their default retries, and the check of its record.

The increment at `index` of a key adds `4**index`, so each base-4 digit of a total is the number of times that one
increment has counted.
"""

import random
import threading
from collections import Counter
from collections.abc import Iterator, Sequence
from contextlib import suppress
from dataclasses import dataclass, field
from typing import Any

import redis
from local_cluster import LocalCluster

SCHEMA = """
[keyspaces.stock]
type = "counter"
progress_cap = 1000000

[keyspaces.stock_sealed]
type = "counter"
progress_cap = 1000000
sealable = true

[keyspaces.stock_home]
type = "counter"
progress_cap = 1000000
sealable = true
home_region = "eu"
"""
KEYSPACES = ("stock", "stock_sealed", "stock_home")
# The indexes of a key's increments: three before its SEAL, one after it, one that reuses a dot, and one in a MULTI.
INCREMENT_COUNT, LATE_INDEX, REUSED_INDEX, TRANSACTION_INDEX = 6, 3, 4, 5


@dataclass
class KeyRecord:
    key: str
    # The reply to every attempt of each increment. An attempt that redis-py has repeated by itself is UNKNOWN.
    replies: list[list[str]] = field(default_factory=lambda: [[] for _ in range(INCREMENT_COUNT)])
    seal_replies: list[str] = field(default_factory=list)
    # The session's PROGRESS answers in order, each with the indexes that were acknowledged before it.
    reads: list[tuple[int, list[int]]] = field(default_factory=list)
    final_values: list[int | None] = field(default_factory=list)
    converged_totals: list[int] = field(default_factory=list)

    def list_acknowledged_indexes(self) -> list[int]:
        return [index for index, replies in enumerate(self.replies) if "OK" in replies]

    def list_violations(self) -> Iterator[str]:
        total = self.converged_totals[0]
        counts = split_total(total)
        if set(self.converged_totals) != {total}:
            yield "G2: the replicas differ"
        if set(self.final_values) - {total}:
            yield "G5: a final value differs from the total, or is still pending"
        for index, (count, replies) in enumerate(zip(counts, self.replies, strict=True)):
            if not ("OK" in replies) <= count <= ("OK" in replies or "UNKNOWN" in replies):
                yield f"G1, G6: increment {index} counted {count} times after the replies {replies}"
            dot_count = counts[0] + counts[REUSED_INDEX] if index in (0, REUSED_INDEX) else count
            if not ("DUPLICATE" in replies) <= dot_count <= 1:
                yield f"G6: the dot of increment {index} counted {dot_count} times"
        if self.seal_replies[:1] == ["OK"] and counts[LATE_INDEX]:
            yield "an increment overtook the SEAL before it in its pipeline"
        previous_counts = [0] * INCREMENT_COUNT
        for value, acknowledged_indexes in [*self.reads, (total, [])]:
            read_counts = split_total(value)
            if any(read_counts[index] == 0 for index in acknowledged_indexes):
                yield "G4: a read lacks an acknowledged increment of its session"
            if any(current < previous for current, previous in zip(read_counts, previous_counts, strict=True)):
                yield "G3, G4: a read lacks an increment of an earlier read"
            previous_counts = read_counts


def split_total(total: int) -> list[int]:
    return [total >> 2 * index & 3 for index in range(INCREMENT_COUNT - 1)] + [total >> 2 * (INCREMENT_COUNT - 1)]


class StockSession:
    """Sends each request to a random replica, and carries one token with AFTER."""

    def __init__(self, cluster: LocalCluster, region: str, seed: int) -> None:
        self.seed, self.random = seed, random.Random(seed)
        self.clients = {
            name: cluster.connect_client(name, redis_connect_func=self.count_connection) for name in cluster.replicas
        }
        self.local_names = [name for name, replica in cluster.replicas.items() if replica["region"] == region]
        self.tokens, self.writer_id, self.sequence, self.connection_count = ["new"], "", 0, 0
        self.records: list[KeyRecord] = []

    def count_connection(self, connection: Any) -> None:  # noqa: ANN401
        self.connection_count += 1
        connection.on_connect()

    def send_pipeline(self, name: str, commands: Sequence[str], is_transaction: bool = False) -> list[list[Any]]:
        """Returns the results of each command's attempts. An error is represented by its code."""
        pipeline, connection_count = self.clients[name].pipeline(transaction=is_transaction), self.connection_count
        for command in commands:
            pipeline.execute_command(*" AFTER ".join([command, *self.tokens]).split())
        try:
            replies = pipeline.execute(raise_on_error=False)
        except (redis.ConnectionError, redis.TimeoutError):
            return [["UNKNOWN"] for _ in commands]
        except redis.ResponseError as error:
            replies = [error] * len(commands)
        # redis-py reconnects before it resends a pipeline.
        earlier_results = ["UNKNOWN"] * (self.connection_count > connection_count)
        tokens = list(dict.fromkeys(reply[1] for reply in replies if isinstance(reply, list)))
        self.tokens = tokens or self.tokens
        return [[*earlier_results, convert_reply(reply)] for reply in replies]

    def run_workload(self, stop_event: threading.Event) -> list[KeyRecord]:
        while not stop_event.wait(0.01):
            if not self.writer_id or self.random.random() < 0.02:
                with suppress(redis.RedisError):
                    client = self.clients[self.random.choice(self.local_names)]
                    self.writer_id, self.sequence = client.execute_command("WRITER"), 0
            else:
                self.write_key(stop_event)
                self.read_final_value(self.random.choice(self.records[-5:]))
        return self.records

    def write_key(self, stop_event: threading.Event) -> None:
        keyspace = self.random.choice(KEYSPACES)
        record = KeyRecord(f"{keyspace}:{self.seed}-{len(self.records)}")
        self.records.append(record)
        sequences = self.random.sample(range(self.sequence + 1, self.sequence + 9), INCREMENT_COUNT)
        sequences[REUSED_INDEX], self.sequence = sequences[0], self.sequence + 8
        increments = [
            (f"INCRBY {record.key} {4**index} DOT {self.writer_id} {sequence}", record.replies[index])
            for index, sequence in enumerate(sequences)
        ]
        seals = [(f"SEAL {record.key}", record.seal_replies)] * (keyspace != "stock")
        updates = [*increments[:LATE_INDEX], *seals, increments[LATE_INDEX]]
        self.send_pipeline(self.random.choice(self.local_names), [increments[TRANSACTION_INDEX][0]], True)
        for attempt in (updates, [increments[REUSED_INDEX], *updates]):
            if stop_event.is_set():
                return
            results = self.send_pipeline(self.random.choice(self.local_names), [command for command, _ in attempt])
            for (_, replies), result in zip(attempt, results, strict=True):
                replies.extend(result)
                self.writer_id = "" if "EXPIRED" in result else self.writer_id
            value = self.send_pipeline(self.random.choice(list(self.clients)), [f"PROGRESS {record.key}"])[0][-1]
            if isinstance(value, int):
                record.reads.append((value, record.list_acknowledged_indexes()))

    def read_final_value(self, record: KeyRecord) -> None:
        if record.seal_replies:
            value = self.send_pipeline(self.random.choice(self.local_names), [f"FINAL {record.key}"])[0][-1]
            if isinstance(value, int):
                record.final_values.append(value)


def convert_reply(reply: object) -> object:
    if isinstance(reply, redis.ResponseError):
        # redis-py removes the code ERR.
        code = str(reply).split()[0]
        return code if code.isupper() else "ERR"
    return reply[0] if isinstance(reply, list) else reply


def read_converged_totals(cluster: LocalCluster, records: Sequence[KeyRecord]) -> None:
    sealed_records = [record for record in records if "OK" in record.seal_replies]
    commands = [f"PROGRESS {record.key}" for record in records] + [f"FINAL {record.key}" for record in sealed_records]
    for name in cluster.replicas:
        replies = iter(cluster.run_commands(name, *commands))
        for record in records:
            record.converged_totals.append(next(replies))
        for record in sealed_records:
            record.final_values.append(next(replies))


def count_replies(records: Sequence[KeyRecord]) -> Counter[str]:
    return Counter(reply for record in records for replies in record.replies for reply in replies)
