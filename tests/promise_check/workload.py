"""Client sessions that send random updates and queries to skewed keys."""

import asyncio
import contextlib
import hashlib
import random
from collections import defaultdict, deque
from collections.abc import AsyncIterator
from dataclasses import dataclass, field
from typing import Any

from cluster import Cluster, Replica
from interfaces import Interface
from items import LIBRARY_WRITER_PREFIX, has_library_dot
from model import (
    BULK_KEYSPACE,
    BULK_TYPES,
    CONSUMED_GROUP,
    KEYSPACES,
    LARGE_WEIGHT,
    LIBRARY_NAMES,
    PROGRESS_TOP,
    UNCONSUMED_GROUP,
    WEIGHT_COUNT,
    Command,
    Keyspace,
    Reply,
    build_initial_keyspaces,
    normalize_key,
)
from recorder import Recorder, Session, get_error_code

CONSUMER_COUNT = 6
ORDERED_RACE_KEYSPACES = ("lap", "wrace", "htally", "hrace")
UPDATES_PER_KEY = 10
MEMBERS = tuple(f"m{index}" for index in range(7))
LARGE_MEMBERS = tuple(f"m{index:03}{'x' * 50}" for index in range(500))
LARGE_UPDATES_PER_KEY = 1000
BULK_PIPELINE_LENGTH = 200


def build_state_queries(keyspace: Keyspace, key: str, is_sealed: bool) -> list[Command]:
    """Returns the queries that reveal the most of `key`."""
    if keyspace.kind == "slots":
        return [[verb, key] for verb in ("FILLED", "DISPUTED", "FINAL", "CONFLICTS", "OUTCOME")]
    queries: list[Command] = [["FINAL", key]] if keyspace.is_sealable or is_sealed else []
    if keyspace.is_map:
        return [*queries, ["PROGRESS", key, "REACHED", 1], ["PROGRESS", key, "TOP", PROGRESS_TOP]]
    if keyspace.kind == "min":
        return [*queries, ["ATMOST", key, 100]]
    return queries if keyspace.kind == "top" else [*queries, ["PROGRESS", key]]


@dataclass
class Client:
    session: Session
    replica: Replica
    move_probability: float
    recent_keys: deque[str] = field(default_factory=lambda: deque(maxlen=6))
    writer: tuple[str, str] | None = None  # The writer ID and its region.
    sequence: int = 0


class Workload:
    def __init__(self, cluster: Cluster, recorder: Recorder, generator: random.Random, think_time_s: float) -> None:
        self.cluster, self.recorder, self.generator, self.think_time_s = cluster, recorder, generator, think_time_s
        self.keyspaces = build_initial_keyspaces(cluster.topology.spanning_mode)
        self.active_names = list(KEYSPACES)
        self.current_names: dict[str, list[str]] = {}  # The names under which a moved keyspace is addressed.
        self.sealed_names: set[str] = set()
        self.update_counts: defaultdict[str, int] = defaultdict(int)
        self.keys: dict[str, None] = {}
        self.used_weights: defaultdict[tuple[str, str], set[int]] = defaultdict(set)
        self.sent_updates: list[tuple[Command, str]] = []
        self.unknown_updates: list[tuple[Command, str]] = []
        self.late_groups: list[tuple[str, str]] = []
        self.clients: list[Client] = []
        self.interfaces: list[Interface | None] = [None]
        self.serial_number = 0
        self.client_count = 96
        self.bulk_key_count = 3000
        self.bulk_bounds: defaultdict[str, list[int]] = defaultdict(lambda: [0, 0])  # The least and the greatest total.
        self.is_running = False

    def select_replica(self, region: str | None = None) -> Replica:
        replicas = (region and self.cluster.list_replicas(region)) or self.cluster.replicas
        running = [replica for replica in replicas if replica.process and not replica.pause_event]
        return self.generator.choice(running if running and self.generator.random() < 0.97 else replicas)

    def create_session(self) -> Session:
        session = self.recorder.create_session()
        session.interface = self.generator.choice(self.interfaces)
        return session

    async def create_writer(self, client: Client) -> None:
        (writer_id,) = await self.recorder.send_unrecorded(client.replica, [["WRITER"]], 3)
        client.writer, client.sequence = None, 0
        if isinstance(writer_id, str):
            client.writer = writer_id, client.replica.region
            self.cluster.writer_regions[writer_id] = client.replica.region

    def allocate_dot(self, client: Client, writer_id: str) -> Command:
        interface = client.session.interface
        if interface and interface.name in LIBRARY_NAMES and self.generator.random() < 0.7:
            self.serial_number += 1
            return ["DOT", LIBRARY_WRITER_PREFIX, self.serial_number]
        client.sequence += self.generator.choices([1, 2], [20, 1])[0]
        return ["DOT", writer_id, client.sequence]

    def get_keyspace(self, key: str) -> Keyspace:
        return self.keyspaces[key.partition(":")[0]]

    def address_key(self, key: str) -> str:
        """Returns `key` under a present name of its keyspace."""
        keyspace_name, _, name = normalize_key(key).partition(":")
        return f"{self.generator.choice(self.current_names.get(keyspace_name, [keyspace_name]))}:{name}"

    def select_key(self) -> str:
        generator = self.generator
        keyspace = self.keyspaces[generator.choice(self.active_names)]
        updates_per_key = LARGE_UPDATES_PER_KEY if keyspace.is_large else UPDATES_PER_KEY
        newest = 1 if keyspace.is_hot else max(self.update_counts[keyspace.name], 0) // updates_per_key
        distance = generator.randint(0, newest) if generator.random() < 0.2 else int(generator.paretovariate(0.9)) - 1
        key = f"{keyspace.name}:k{max(newest - distance, 0)}"
        self.keys[key] = None
        return key

    def build_update(self, client: Client, key: str) -> Command | None:
        generator, keyspace, name = self.generator, self.get_keyspace(key), self.address_key(key)
        self.update_counts[keyspace.name] += 1 if keyspace.kind != "slots" else 2
        self.serial_number += 1
        member = generator.choice(LARGE_MEMBERS if keyspace.is_large else MEMBERS)
        path = ["AT", member] if keyspace.is_map else []
        if keyspace.kind == "slots":
            if keyspace.requires_seal and generator.random() < 0.2:
                return ["SEAL", name]
            return ["FILL", name, generator.randrange(keyspace.capacity), generator.choices("abc", [8, 2, 1])[0]]
        if keyspace.is_sealable and generator.random() < (0.0007 if keyspace.is_large else 0.07):
            return ["SEAL", name]
        if keyspace.is_counter:
            if client.writer is None:
                return None
            amount = 1
            if keyspace.kind == "weighted":
                used = self.used_weights[key, member if path else ""]
                if len(used) == WEIGHT_COUNT:
                    return None
                exponent = generator.choice([index for index in range(WEIGHT_COUNT) if index not in used])
                used.add(exponent)
                amount = 4**exponent
            return ["INCRBY", name, amount, *self.allocate_dot(client, client.writer[0]), *path]
        if keyspace.kind == "weighted":
            exponent = generator.randrange(WEIGHT_COUNT)
            return ["TALLY", name, f"e{exponent}", 4**exponent, *path]
        if keyspace.kind == "unit":
            return ["TALLY", name, f"e{self.serial_number if keyspace.is_hot else generator.randrange(10)}"]
        if keyspace.kind == "set":
            return ["SADD", name, member]
        if keyspace.kind == "top":
            return ["SCORE", name, member, generator.randint(1, 20)]
        return [keyspace.kind.upper(), name, generator.randint(1, 1000), *path]

    def build_query(self, key: str) -> Command:
        generator, keyspace, name = self.generator, self.get_keyspace(key), self.address_key(key)
        member = generator.choice(LARGE_MEMBERS if keyspace.is_large else MEMBERS)
        queries = build_state_queries(keyspace, name, keyspace.name in self.sealed_names)
        if keyspace.is_map:
            score = (
                4 ** generator.randrange(WEIGHT_COUNT) if keyspace.kind == "weighted" else generator.randint(1, 1000)
            )
            queries += [["PROGRESS", name, "ABOVE", score], ["PROGRESS", name, "REACHED", score]]
            queries += [["ATLEAST", name, score, "AT", member], ["CONTAINS", name, member]]
        elif keyspace.kind in ("weighted", "unit", "set", "max"):
            limit = {"weighted": 4 ** generator.randrange(WEIGHT_COUNT), "max": 1000}.get(keyspace.kind, 6)
            queries.append(["ATLEAST", name, generator.randint(max(limit // 4, 1), limit)])
        elif keyspace.kind == "min":
            queries.append(["ATMOST", name, generator.randint(1, 500)])
        if keyspace.kind == "set":
            queries.append(["CONTAINS", name, member])
        if keyspace.kind == "top" or (keyspace.is_map and keyspace.is_sealable):
            queries.append(["RANK", name, member])
        query = generator.choice(queries)
        can_wait = query[0] not in ("PROGRESS", "FILLED", "DISPUTED")
        return [*query, "WAIT", generator.choice([20, 100, 400])] if can_wait and generator.random() < 0.15 else query

    def remember_update(self, command: Command, region: str, reply: Reply) -> None:
        if has_library_dot(command):  # A repetition would be a second increment.
            return
        is_unknown = get_error_code(reply) in ("UNKNOWN", "NOREPLY")
        (self.unknown_updates if is_unknown else self.sent_updates).append((command, region))

    async def retry_update(self, client: Client) -> None:
        """Repeats an update with an unknown outcome, or any earlier one, and reads it at another replica."""
        generator = self.generator
        if self.unknown_updates and generator.random() < 0.6:
            command, region = self.unknown_updates.pop(generator.randrange(len(self.unknown_updates)))
        elif self.sent_updates:
            command, region = self.sent_updates[-min(int(generator.paretovariate(0.25)), len(self.sent_updates))]
        else:
            return
        key = normalize_key(command[1])
        command = [command[0], self.address_key(key), *command[2:]]
        if command[0] == "INCRBY" and generator.random() < 0.15:
            command = ["INCRBY", "counter:reused", 4 ** generator.randrange(WEIGHT_COUNT), *command[3:6]]
            command[1] += str(self.serial_number)
            self.keys[command[1]] = None
            self.serial_number += 1
            await client.session.execute_command(self.select_replica(region), command)
            return
        replica = self.select_replica(region if command[0] == "INCRBY" and generator.random() < 0.9 else None)
        self.remember_update(command, region, await client.session.execute_command(replica, command))
        await client.session.execute_command(self.select_replica(replica.region), self.build_query(key))

    async def submit_ruling(self, client: Client, key: str) -> None:
        name = self.address_key(key)
        conflicts = await client.session.execute_command(client.replica, ["CONFLICTS", name, "WAIT", 300])
        if isinstance(conflicts, list) and conflicts:
            sessions = [client.session, *(self.create_session() for _ in range(self.generator.randrange(3)))]
            requests = []
            for session in sessions:
                self.serial_number += 1
                command = ["RULE", name, *(item for slot in conflicts for item in (slot[0], f"r{self.serial_number}"))]
                requests.append(session.execute_command(self.select_replica(), command))
            await asyncio.gather(*requests)
            await client.session.execute_command(self.select_replica(), ["OUTCOME", name])

    async def send_invalid_request(self, client: Client) -> None:
        """Sends a request that must fail. The keys `*:invalid` have no other update, so any effect is a violation."""
        token = client.session.token
        promise, command, codes = self.generator.choice(
            [
                ("Q22", ["PROGRESS", "counter:invalid"], ["NOSESSION"]),
                (
                    "Q22",
                    ["PROGRESS", "counter:invalid", "AFTER", token[:-2] + ("AA" if token[-2] != "A" else "BA")],
                    ["ERR"],
                ),
                ("Q24", ["INCR", "counter:invalid"], ["ERR"]),
                ("Q24", ["INCRBY", "counter:invalid", 1], ["ERR"]),
                (
                    "Q4",
                    ["INCRBY", "counter:invalid", -1, "DOT", client.writer[0] if client.writer else 1, 10**9],
                    ["ERR"],
                ),
                ("Q27", ["FINAL", "counter:invalid", "AFTER", "new"], ["WRONGTYPE"]),
                ("Q17", ["RULE", self.address_key("prounds:invalid"), 0, "r0"], ["LAGGING", "RETIRED", "ERR"]),
                ("F6", ["FEEDACK", "tcounter_t", UNCONSUMED_GROUP, "tcounter:invalid"], ["LAGGING"]),
            ]
        )
        self.keys["counter:invalid"] = None
        (reply,) = await self.recorder.send_unrecorded(client.replica, [command], 3)
        self.recorder.record_event(
            "invalid_request", promise=promise, command=command, reply=reply, expected_codes=codes
        )

    async def close_private_key(self, client: Client) -> None:
        """Pipelines updates around the one that closes a key which no other request changes, at any replica."""
        generator = self.generator
        keyspace = generator.choice(
            [self.keyspaces[name] for name in self.active_names if self.keyspaces[name].is_sealable]
        )
        key = f"{keyspace.name}:private{self.serial_number}"
        self.keys[key], name = None, self.address_key(key)
        self.update_counts[keyspace.name] -= 4
        commands = [command for _ in range(6) if (command := self.build_update(client, key))]
        if keyspace.kind != "slots" or keyspace.requires_seal:
            commands.insert(generator.randint(0, len(commands)), ["SEAL", name])
        commands = [[verb, name, *arguments] for verb, _, *arguments in commands]
        commands.append(["FINAL", name, "WAIT", 500])
        replica, is_fragmented = self.select_replica(client.replica.region), generator.random() < 0.5
        await client.session.execute_pipeline(replica, commands, is_fragmented=is_fragmented)

    async def read_pages(self, client: Client, key: str) -> None:
        """Reads REACHED or FINAL in small pages, each at another replica, and records their concatenation."""
        keyspace, name, session = self.get_keyspace(key), self.address_key(key), client.session
        is_final = keyspace.kind == "set" or (keyspace.is_sealable and self.generator.random() < 0.5)
        query, cursor, items = ["FINAL", name] if is_final else ["PROGRESS", name, "REACHED", 1], "0", []
        start, request_id = session.record_send()
        while True:
            replica = self.select_replica(client.replica.region)
            command = [*query, "CURSOR", cursor, "COUNT", 90 if keyspace.is_large else 2, "AFTER", session.token]
            (reply,) = await self.recorder.send_unrecorded(replica, [command], 3)
            if not isinstance(reply, list):
                return
            (cursor, page), session.token = reply
            items += page
            if cursor == "0":
                self.recorder.record_event("paged_read", verb=query[0])
                session.record_exchange(
                    replica, start, request_id, [[*query, "WAIT", 0] if is_final else query], [items], True, None
                )
                return

    async def run_client_step(self, client: Client) -> None:
        generator, replica = self.generator, client.replica
        if generator.random() < client.move_probability or not replica.process or replica.pause_event:
            replica = client.replica = self.select_replica(replica.region if generator.random() < 0.8 else None)
        if generator.random() < 0.005:
            client.session = self.create_session()
        if client.writer is None or client.writer[1] != replica.region or generator.random() < 0.005:
            await self.create_writer(client)
        is_recent = client.recent_keys and generator.random() < 0.5
        key = generator.choice(client.recent_keys) if is_recent else self.select_key()
        client.recent_keys.append(key)
        actions = {
            "update": 30,
            "query": 40,
            "pipeline": 14,
            "retry": 6,
            "join": 5,
            "rule": 12,
            "pages": 8,
            "compound": 3,
        }
        actions |= {"closing_pipeline": 8, "invalid": 1}
        action = generator.choices(list(actions), list(actions.values()))[0]
        replies: list[Any] = []
        if action == "update" and (command := self.build_update(client, key)):
            replies = [await client.session.execute_command(replica, command)]
            self.remember_update(command, replica.region, replies[0])
        elif action == "pipeline":
            keys = [key, *(self.select_key() for _ in range(generator.randrange(4)))]
            updates = (self.build_update(client, key) for _ in range(60 * self.get_keyspace(key).is_large))
            commands = [(update, True) for update in updates if update]
            for pipelined_key in generator.choices(keys, k=generator.randint(2, 12)):
                update = self.build_update(client, pipelined_key) if generator.random() < 0.75 else None
                commands.append((update or self.build_query(pipelined_key), update is not None))
            client.recent_keys.extend(keys)
            replies = await client.session.execute_pipeline(replica, [command for command, _ in commands])
            for (command, is_update), reply in zip(commands, replies, strict=True):
                if is_update:
                    self.remember_update(command, replica.region, reply)
        elif action == "retry":
            await self.retry_update(client)
        elif action == "join" and (donor := generator.choice(self.clients)).recent_keys:
            query = self.build_query(generator.choice(donor.recent_keys))
            await self.recorder.create_session().execute_command(self.select_replica(), query, donor.session)
        elif action == "invalid":
            await self.send_invalid_request(client)
        elif action == "closing_pipeline":
            await self.close_private_key(client)
        elif action == "pages" and (self.get_keyspace(key).is_map or self.get_keyspace(key).kind == "set"):
            await self.read_pages(client, key)
        elif action == "compound":
            queries = [
                self.build_query(recent_key)
                for recent_key in generator.sample(client.recent_keys, len(client.recent_keys))
            ]
            conditions = [
                query for query in queries if query[0] in ("ATLEAST", "ATMOST", "CONTAINS") and "WAIT" not in query
            ]
            if conditions:
                command = [
                    generator.choice(["ALLOF", "ANYOF"]),
                    len(conditions),
                    *(item for query in conditions for item in query),
                ]
                replies = [await client.session.execute_command(replica, command)]
        elif action == "rule" and self.get_keyspace(key).kind == "slots":
            await self.submit_ruling(client, key)
        else:
            replies = [await client.session.execute_command(replica, self.build_query(key))]
        codes = set(map(get_error_code, replies))
        if codes & {"LAGGING", "REFUSED", "NOREPLY"} and generator.random() < 0.5:
            client.replica = self.select_replica()
            if generator.random() < 0.2:
                client.session, client.writer = self.create_session(), None
        if "EXPIRED" in codes:
            client.writer = None

    async def run_client(self, client: Client) -> None:
        while self.is_running:
            await self.run_client_step(client)
            await asyncio.sleep(self.generator.expovariate(1 / self.think_time_s))

    async def send_ordered_finishers(self, keyspace_name: str) -> None:
        """Finishes new keys of a race in one session, each at a random replica and through a random interface."""
        generator, keyspace = self.generator, self.keyspaces[keyspace_name]
        session, clients, unknown_update = self.create_session(), {}, None
        while self.is_running:
            replica = self.select_replica(unknown_update[1] if unknown_update and keyspace.is_counter else None)
            client = clients.setdefault(replica.region, Client(session, replica, 1))
            client.session, client.replica, session.interface = session, replica, generator.choice(self.interfaces)
            self.serial_number += 1
            key = f"{keyspace_name}:ordered{self.serial_number}"
            if unknown_update:
                command = unknown_update[0]
            elif keyspace.kind == "min":
                command = ["MIN", self.address_key(key), 1]
            elif not keyspace.is_counter:
                command = ["TALLY", self.address_key(key), "e", LARGE_WEIGHT]
            elif client.writer:
                command = ["INCRBY", self.address_key(key), LARGE_WEIGHT, *self.allocate_dot(client, client.writer[0])]
            else:
                await self.create_writer(client)
                await asyncio.sleep(self.think_time_s)
                continue
            self.keys[normalize_key(command[1])] = None
            if generator.random() < 0.15 and not has_library_dot(command):  # Makes the session's own attempt a retry.
                first_replica = self.select_replica(replica.region if keyspace.is_counter else None)
                await self.create_session().execute_command(first_replica, command)
            if generator.random() < 0.5:
                reply = await session.execute_command(replica, command)
            else:
                (reply,) = await session.execute_pipeline(replica, [command])
            is_unknown = get_error_code(reply) in ("UNKNOWN", "NOREPLY") and not has_library_dot(command)
            unknown_update = (command, replica.region) if is_unknown else None
            if reply != "OK":
                client.writer = None
                session = session if generator.random() < 0.8 else self.create_session()
            if reply != "OK" or generator.random() < 0.3:
                await asyncio.sleep(2 * self.think_time_s)

    async def run_consumer(self) -> None:
        """Reads feeds with cursors at changing replicas, checks some events by a query, and acknowledges most."""
        generator, session, cursors = self.generator, self.create_session(), {}
        replica = self.select_replica()
        while self.is_running:
            await asyncio.sleep(self.think_time_s / 2)
            triggers = [trigger for name in self.active_names for trigger in self.keyspaces[name].triggers]
            feeds = [(trigger.name, CONSUMED_GROUP) for trigger in triggers if CONSUMED_GROUP in trigger.groups]
            feed = generator.choice(feeds + self.late_groups[-10:])
            if generator.random() < 0.3:
                replica = self.select_replica(replica.region if generator.random() < 0.7 else None)
            if generator.random() < 0.03:
                command = ["FEED", generator.choice(feeds)[0], UNCONSUMED_GROUP, "COUNT", 4096]
                await generator.choice([session, self.recorder.create_session()]).execute_command(replica, command)
                continue
            cursor = cursors.get(feed, "0") if generator.random() < 0.7 else "0"
            shard = ["SHARD", generator.randrange(3), 3] if generator.random() < 0.3 else []
            page = await session.execute_command(replica, ["FEED", *feed, *shard, "CURSOR", cursor, "COUNT", 40])
            if not isinstance(page, list):
                replica = self.select_replica()
                if generator.random() < 0.4:
                    session, cursors = self.create_session(), {}  # The encoding of a cursor depends on the interface.
                continue
            cursors[feed], keys = page[0], [event[0] for event in page[1]]
            if keys:
                query = self.build_query(normalize_key(generator.choice(keys)))
                await session.execute_command(self.select_replica(replica.region), query)
                target = replica if generator.random() < 0.6 else self.select_replica()
                await session.execute_command(target, ["FEEDACK", *feed, *keys[: generator.choice([1, 40, 40, 40])]])

    async def write_bulk_keys(self, updates_per_second: int) -> None:
        """Sends updates that fill logs and caches, which forces truncation and state deltas. Only totals are recorded."""
        writer_id, sequence, replica = None, 0, self.select_replica()
        while self.is_running:
            if not isinstance(writer_id, str) or self.generator.random() < 0.1:
                replica, sequence = self.select_replica(), 0
                (writer_id,) = await self.recorder.send_unrecorded(replica, [["WRITER"]], 1)
                await asyncio.sleep(0.01)
                continue
            commands: list[Command] = []
            for name in self.generator.choices(list(BULK_TYPES), k=BULK_PIPELINE_LENGTH):
                index = int(self.bulk_key_count * self.generator.random() ** 2)
                key = f"{name}:{hashlib.sha512(b'%d' % index).hexdigest()}"
                self.serial_number += 1
                sequence += name == "bulk_counter"
                arguments = {"bulk": ["MAX", 1], "bulk_counter": ["INCRBY", 1, "DOT", writer_id, sequence]}
                verb, *options = arguments.get(name, ["TALLY", self.serial_number])
                commands.append([verb, key, *([self.serial_number] if name == BULK_KEYSPACE else options)])
            for command, reply in zip(commands, await self.recorder.send_unrecorded(replica, commands, 2), strict=True):
                writer_id = writer_id if reply == "OK" else None
                if command[0] != "MAX":
                    bounds = self.bulk_bounds[command[1]]
                    bounds[0] += reply == "OK"
                    bounds[1] += get_error_code(reply) in (None, "UNKNOWN", "NOREPLY")
            await asyncio.sleep(4 * BULK_PIPELINE_LENGTH / updates_per_second)

    @contextlib.asynccontextmanager
    async def generate_load(self, bulk_updates_per_second: int) -> AsyncIterator[None]:
        while len(self.clients) < self.client_count:
            probability = self.generator.choice([0.01, 0.05, 0.3, 1])
            self.clients.append(Client(self.create_session(), self.select_replica(), probability))
        self.is_running = True
        async with asyncio.TaskGroup() as tasks:
            for client in self.clients:
                tasks.create_task(self.run_client(client))
            for keyspace_name in 2 * ORDERED_RACE_KEYSPACES:
                tasks.create_task(self.send_ordered_finishers(keyspace_name))
            for _ in range(CONSUMER_COUNT):
                tasks.create_task(self.run_consumer())
            for _ in range(4 if bulk_updates_per_second else 0):
                tasks.create_task(self.write_bulk_keys(bulk_updates_per_second))
            try:
                yield
            finally:
                self.is_running = False
