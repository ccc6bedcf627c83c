"""Regions that fail whole, and probes of what `survives = "region"` promises meanwhile.

The probes use recorded sessions, so the checker also judges their answers. They have keyspaces of their own, which no
operator command changes.
"""

import asyncio
import contextlib
import itertools
import random
import shutil
from collections.abc import AsyncIterator, Awaitable, Callable, Sequence
from dataclasses import replace

from cluster import Cluster, Replica
from model import BULK_KEYSPACE, CONSUMED_GROUP, Command, Keyspace, Reply, build_season_keyspace, set_hash_tag
from recorder import Recorder, Session, get_error_code
from workload import Workload

SINGLE_SHAPES = ("cut", "inbound", "outbound", "some_regions", "some_replicas", "flapping", "frozen", "killed")
# These may delay an answer until the heal.
DOUBLE_SHAPES = ("split", "cut_and_restart", "two_cuts")
PROBE_TEMPLATES = ("rounds", "race", "tcounter")
PROBE_TIMEOUT_S = 20
PROBE_INTERVAL_S = 0.1
DETECTION_S = 4
REFUSAL_TIMEOUT_S = 1.5


class ProbeTimeoutError(Exception):
    """Has the request of a probe, and its last reply."""


class Outages:
    def __init__(self, cluster: Cluster, recorder: Recorder, workload: Workload, generator: random.Random) -> None:
        self.cluster, self.recorder, self.workload, self.generator = cluster, recorder, workload, generator
        self.serial_numbers = itertools.count(1)

    def define_probe_keyspaces(self) -> str:
        """Returns their schema."""
        return "".join(self.define_keyspace(name, f"{name}0").format_definition() for name in PROBE_TEMPLATES)

    def define_keyspace(self, template_name: str, name: str) -> Keyspace:
        self.recorder.record_event("keyspace_added", template=template_name, keyspace=name)
        keyspace = set_hash_tag(build_season_keyspace(template_name, name), self.cluster.topology.has_tags)
        return replace(keyspace, survives="region" if self.cluster.topology.spanning_mode else "")

    # Faults

    async def hold_outage(self, shape: str, is_only_fault: bool) -> None:
        """Impairs a random region. The caller heals the network, and starts the stopped replicas."""
        dark = self.cluster.list_replicas(self.generator.choice(self.cluster.list_regions()))
        if not is_only_fault or shape in DOUBLE_SHAPES:
            async with self.impair_region(dark, shape):
                await asyncio.sleep(self.generator.uniform(0.5, 7))
            return
        visit = await self.write_in_region(dark)
        async with self.impair_region(dark, shape), asyncio.TaskGroup() as tasks:
            tasks.create_task(self.probe_survivors(dark, shape, visit))
            if shape == "cut":
                await asyncio.sleep(DETECTION_S)
                await asyncio.gather(*(self.run_probe("D5", shape, self.probe_dark_replica(peer)) for peer in dark))

    async def hold_shard_outage(self, is_only_fault: bool) -> None:
        """Stops every replica of a random shard. Sessions that have used it continue in the others."""
        cluster, shape = self.cluster, self.generator.choice(["shard_frozen", "shard_killed"])
        failed = cluster.list_shard_replicas(self.generator.randrange(cluster.shard_map.shard_count))
        others = cluster.list_other_replicas(failed) if is_only_fault else []
        sessions = [self.workload.create_session() for _ in others]
        for session in sessions:
            update = ["FILL", self.build_key("rounds0:visit", failed[0]), 0, "a"]
            await self.run_probe("H3", "healed", self.repeat_request(session, failed[0], update, "OK"))
        self.recorder.record_event("outage", shard=failed[0].shard, shape=shape)
        reserved = self.reserve_replicas(failed)
        (cluster.pause_replicas if shape == "shard_frozen" else cluster.kill_replicas)(reserved)
        probes = [*map(self.decide_round, others, sessions), *map(self.increment_counter, others)]
        await asyncio.gather(
            asyncio.sleep(self.generator.uniform(0.5, 7)), *(self.run_probe("H3", shape, probe) for probe in probes)
        )
        cluster.resume_replicas(reserved)
        cluster.start_replicas(reserved)
        for replica in reserved:
            replica.is_reserved = False

    @contextlib.asynccontextmanager
    async def impair_region(self, dark: list[Replica], shape: str) -> AsyncIterator[None]:
        cluster, generator = self.cluster, self.generator
        others = cluster.list_other_replicas(dark)
        second = cluster.list_replicas(generator.choice(others).region)
        self.recorder.record_event("outage", region=dark[0].region, shape=shape)
        reserved, has_ended, flapping_task = [], asyncio.Event(), None
        if shape in ("cut", "cut_and_restart", "two_cuts"):
            await cluster.isolate_replicas(dark, is_whole_region=True)
        match shape:
            case "inbound":
                await cluster.partition_network(others, dark, is_one_way=True)
            case "outbound":
                await cluster.partition_network(dark, others, is_one_way=True)
            case "some_regions":
                await cluster.partition_network(dark, cluster.list_other_replicas(dark + second))
            case "some_replicas":  # One failure group of the region itself, and one of the spanning region.
                group = generator.choice([peer.failure_group for peer in dark if not peer.is_spanning])
                part = [peer for peer in dark if peer.is_spanning or peer.failure_group == group]
                await cluster.partition_network(part, cluster.list_other_replicas(part))
            case "flapping":
                flapping_task = asyncio.create_task(self.flap_links(dark, has_ended))
            case "frozen":
                cluster.pause_replicas(reserved := self.reserve_replicas(dark))
            case "killed":
                cluster.kill_replicas(reserved := self.reserve_replicas(dark))
            case "split":
                await cluster.partition_network(dark + second, cluster.list_other_replicas(dark + second))
            case "cut_and_restart":
                await asyncio.sleep(generator.uniform(0, 2))
                reserved = self.reserve_replicas([peer for peer in second if peer.is_spanning] or second[:1])
                if generator.random() < 0.3:
                    await cluster.terminate_replicas(reserved)
                cluster.kill_replicas(reserved)
                cluster.start_replicas(reserved)
            case "two_cuts":
                await asyncio.sleep(generator.uniform(0.2, 3))
                await cluster.isolate_replicas(cluster.list_replicas(second[0].region), is_whole_region=True)
        yield
        has_ended.set()
        if flapping_task:
            await flapping_task
        cluster.resume_replicas(reserved)
        for replica in reserved:
            replica.is_reserved = False

    def reserve_replicas(self, replicas: Sequence[Replica]) -> list[Replica]:
        available = [replica for replica in replicas if not replica.is_reserved]
        for replica in available:
            replica.is_reserved = True
        return available

    async def flap_links(self, dark: list[Replica], has_ended: asyncio.Event) -> None:
        max_interval_s = self.generator.choice([0.5, 1.5, 3])
        for flap_count in itertools.count():
            if has_ended.is_set() and flap_count >= 3:
                return
            await self.cluster.isolate_replicas(self.cluster.list_replicas(dark[0].region), is_whole_region=True)
            await asyncio.sleep(self.generator.uniform(0.2, max_interval_s))
            await self.cluster.heal_network()
            await asyncio.sleep(self.generator.uniform(0.05, max_interval_s / 2))

    async def destroy_region(self, dark: list[Replica]) -> tuple[Session, str]:
        """Cuts `dark` off, so that it has updates that nobody else has, and then deletes it. Returns a visit to it."""
        cluster, visit = self.cluster, await self.write_in_region(dark)
        await cluster.isolate_replicas(dark, is_whole_region=True)
        await self.write_ordinary_key(visit[0], dark[0])
        await asyncio.sleep(self.generator.choice([0, 0.3, 2]))
        cluster.kill_replicas(dark)
        for replica in dark:
            replica.is_removed = True
            shutil.rmtree(replica.data_directory)
        cluster.replicas = cluster.list_other_replicas(dark)
        self.recorder.record_event("outage", region=dark[0].region, shape="destroyed")
        return visit

    # Probes

    def build_key(self, prefix: str, replica: Replica) -> str:
        """Returns a new key in the shard of `replica`."""
        return self.cluster.shard_map.build_key(f"{prefix}{next(self.serial_numbers)}", replica.shard)

    def get_ordinary_key(self, replica: Replica) -> str:
        return self.cluster.shard_map.build_key(f"{BULK_KEYSPACE}:probe", replica.shard)

    async def write_in_region(self, region: Sequence[Replica]) -> tuple[Session, str]:
        """Returns a visit: a session of `region`, and a key whose first slot it has filled there."""
        session, key = self.workload.create_session(), f"rounds0:visit{next(self.serial_numbers)}"
        update = self.repeat_request(session, self.generator.choice(region), ["FILL", key, 0, "a"], "OK")
        await self.run_probe("D2", "healed", update)
        return session, key

    async def probe_survivors(self, dark: Sequence[Replica], shape: str, visit: tuple[Session, str]) -> None:
        regions = [region for region in self.cluster.list_regions() if region != dark[0].region]
        replicas = [self.generator.choice(self.cluster.list_replicas(region)) for region in regions]
        probes = [("D3", self.read_visit(visit, dark[0], replicas))]
        probes.append(("D4", self.add_keyspace(self.generator.choice(replicas))))
        for replica in replicas:
            probes += [("D2", probe(replica)) for probe in (self.decide_round, self.win_race, self.increment_counter)]
        await asyncio.gather(*(self.run_probe(promise, shape, probe) for promise, probe in probes))

    async def run_probe(self, promise: str, shape: str, probe: Awaitable[None]) -> None:
        start, failure = self.recorder.get_time(), None
        try:
            await probe
        except ProbeTimeoutError as error:
            failure = str(error)
        self.recorder.record_event("outage_probe", promise=promise, shape=shape, start=start, failure=failure)

    async def repeat_until(
        self, request: object, send: Callable[[], Awaitable[Reply]], is_expected: Callable[[Reply], bool]
    ) -> Reply:
        deadline = self.recorder.get_time() + PROBE_TIMEOUT_S
        while not is_expected(reply := await send()):
            if self.recorder.get_time() > deadline:
                raise ProbeTimeoutError(f"{request} -> {reply}")
            await asyncio.sleep(PROBE_INTERVAL_S)
        return reply

    async def repeat_request(self, session: Session, replica: Replica, command: Command, expected: Reply) -> None:
        """`expected` is a reply, or a predicate of one."""
        await self.repeat_until(
            f"{session.name}@{replica.name} {session.interface.name if session.interface else 'resp'} {command}",
            lambda: session.execute_command(replica, command),
            expected if callable(expected) else lambda reply: reply == expected,
        )

    async def write_ordinary_key(self, session: Session, replica: Replica) -> Reply:
        """Makes the token of `session` cover a batch of the region of `replica`. The history omits the update."""
        command = ["MAX", self.get_ordinary_key(replica), next(self.serial_numbers), "AFTER", session.token]
        (reply,) = await self.recorder.send_unrecorded(replica, [command], REFUSAL_TIMEOUT_S)
        if isinstance(reply, list):
            reply, session.token = reply
        return reply

    async def read_visit(self, visit: tuple[Session, str], dark_replica: Replica, replicas: Sequence[Replica]) -> None:
        session, key = visit
        if not dark_replica.is_removed:
            await self.write_ordinary_key(session, dark_replica)
        for replica in replicas:
            await self.repeat_request(session, replica, ["FILLED", key], [0])
        await self.repeat_request(session, replicas[0], ["FILL", key, 0, "b"], "OK")
        await self.win_race(replicas[-1], session)

    async def decide_round(self, replica: Replica, session: Session | None = None) -> None:
        session, key = session or self.workload.create_session(), self.build_key("rounds0:disputed", replica)
        for index, value in (0, "a"), (0, "b"), (1, "a"), (2, "a"):
            await self.repeat_request(session, replica, ["FILL", key, index, value], "OK")
        await self.repeat_request(session, replica, ["CONFLICTS", key, "WAIT", 1000], [[0, ["a", "b"]]])
        await self.repeat_request(session, replica, ["RULE", key, 0, "r0"], "OK")
        await self.repeat_request(session, replica, ["OUTCOME", key], ["r0", "a", "a"])
        await self.consume_event(session, replica, "rounds0_decided", key)

    async def win_race(self, replica: Replica, session: Session | None = None) -> None:
        session, key = session or self.workload.create_session(), f"race0:k{next(self.serial_numbers)}{{race0}}"
        for event_id in ("e0", "e1", "e2"):
            await self.repeat_request(session, replica, ["TALLY", key, event_id], "OK")
        await self.consume_event(session, replica, "race0_first99999", key)

    async def consume_event(self, session: Session, replica: Replica, trigger: str, key: str) -> None:
        def has_event(page: Reply) -> bool:
            return isinstance(page, list) and any(event[0] == key for event in page[1])

        replica = self.cluster.find_counterpart(replica, self.workload.find_shard(key))
        await self.repeat_request(session, replica, ["FEED", trigger, CONSUMED_GROUP, "COUNT", 1000], has_event)
        await self.repeat_request(session, replica, ["FEEDACK", trigger, CONSUMED_GROUP, key], "OK")

    async def increment_counter(self, replica: Replica) -> None:
        session, key = self.workload.create_session(), self.build_key("tcounter0:k", replica)
        writer_id = await self.repeat_until(
            f"WRITER at {replica.name}",
            lambda: self.workload.request_writer(replica, replica.shard),
            lambda reply: isinstance(reply, str),
        )
        await self.repeat_request(session, replica, ["INCRBY", key, 4, "DOT", writer_id, 1], "OK")
        await self.repeat_request(session, replica, ["PROGRESS", key], 4)

    async def add_keyspace(self, replica: Replica) -> None:
        keyspace = self.define_keyspace("units", f"added{next(self.serial_numbers)}")
        request = {"request": "apply_schema", "schema": keyspace.format_definition()}
        await self.repeat_until(
            f"apply_schema of {keyspace.name} at {replica.name}",
            lambda: self.recorder.send_admin_request(replica, request),
            lambda reply: "error" not in reply,
        )
        await self.repeat_request(self.workload.create_session(), replica, ["TALLY", f"{keyspace.name}:k", "e0"], "OK")

    async def probe_dark_replica(self, replica: Replica) -> None:
        session, number = self.recorder.create_session(), next(self.serial_numbers)
        for update in (
            ["FILL", self.build_key("rounds0:refused", replica), 0, "a"],
            ["TALLY", f"race0:refused{number}{{race0}}", "e0"],
        ):
            (reply,) = await session.execute_pipeline(replica, [update], REFUSAL_TIMEOUT_S)
            if get_error_code(reply) not in ("REFUSED", "WRONGREGION"):
                raise ProbeTimeoutError(f"{update} at {replica.name} -> {reply}, expected a refusal")
        origin = replica
        if replica.is_spanning:  # It logs every update in two regions, so its clients must be able to fail over.
            if (reply := await self.write_ordinary_key(session, replica)) != "OK" and reply["error"] != "REFUSED":
                raise ProbeTimeoutError(f"an ordinary update at {replica.name} -> {reply}, expected a refusal")
            peers = self.cluster.list_replicas(replica.region)
            origin = next(peer for peer in peers if peer.shard == replica.shard and not peer.is_spanning)
        await self.repeat_until(
            f"an ordinary update at {origin.name}",
            lambda: self.write_ordinary_key(session, origin),
            lambda reply: reply == "OK",
        )
        query = ["ATLEAST", self.get_ordinary_key(replica), number, "AFTER", session.token]
        await self.repeat_until(
            f"{query[:3]} at {replica.name}",
            lambda: self.recorder.send_unrecorded(replica, [query], 3),
            lambda replies: isinstance(replies[0], list) and replies[0][0] == 1,
        )
