"""One run: periods of load with random faults and operator commands, within the fault model of docs/guarantees.md."""

import asyncio
import contextlib
import itertools
import json
import random
import re
import shutil
from collections import defaultdict
from collections.abc import Callable, Coroutine, Iterator, Sequence
from dataclasses import asdict, dataclass, replace
from pathlib import Path
from typing import Any

from cluster import Cluster, Replica, Topology
from interfaces import INTERFACE_TYPES
from model import (
    BULK_KEYSPACE,
    HOME_REGION,
    KEYSPACES,
    UNCONSUMED_GROUP,
    Keyspace,
    Trigger,
    build_season_keyspace,
    set_hash_tag,
    set_survival,
)
from outages import Outages
from overload import Overloads
from recorder import Recorder, Session, get_error_code
from schema_commands import send_to_all_shards
from shards import ShardMap
from workload import Workload, build_state_queries

STALL_TIMEOUT_S = 60
SEAL_TIMEOUT_S = 20
MAX_DISK_COPY_COUNT = 2
TERMINAL_PIPELINE_LENGTH = 500
TERMINAL_REPLICA_COUNT = 3
BULK_ROW_PREFIX = f'{{"key":"{BULK_KEYSPACE}'
STATUS_COUNTERS = ("state_deltas", "cold_loads", "digest_mismatches")
MIN_SPANNING_REGION_COUNT = 3
# With any other fault or operation, an outage is not the only fault, and need not let answers proceed.
NON_BLOCKING_NAMES = frozenset({"outage", "destroy", "clock", "drift", "schema", "export"})
Task = Callable[[], Coroutine[Any, Any, None]]


class StallError(Exception):
    """The cluster did not recover within STALL_TIMEOUT_S. The history has the event."""


@dataclass(frozen=True)
class Options:
    topology: Topology
    faults: tuple[str, ...]
    operations: tuple[str, ...]
    bulk_updates_per_second: int
    think_time_s: float
    duration_s: float
    fault_interval_s: float
    seed: int
    bulk_key_count: int
    restores_backup: bool
    interfaces: tuple[str, ...]
    client_count: int
    outage_shapes: tuple[str, ...]


class Run:
    def __init__(self, binary: Path, directory: Path, base_port: int, options: Options) -> None:
        self.directory, self.options, self.generator = directory, options, random.Random(options.seed)
        self.recorder = Recorder()
        self.cluster = Cluster(binary, directory / "cluster", base_port, options.topology, self.recorder.record_event)
        self.recorder.cluster = self.cluster
        self.shard_counts = list(options.topology.shard_counts)  # Of the next starts.
        self.workload = Workload(self.cluster, self.recorder, random.Random(-options.seed), options.think_time_s)
        self.workload.bulk_key_count = options.bulk_key_count
        self.workload.client_count = options.client_count
        self.workload.interfaces = [
            None if name == "resp" else INTERFACE_TYPES[name](self.cluster) for name in options.interfaces
        ]
        self.outages = Outages(self.cluster, self.recorder, self.workload, self.generator)
        self.outage_shapes: list[str] = []  # Those that remain of one permutation.
        self.has_spanning_region = options.topology.spanning_mode is not None
        self.has_lost_region = False
        self.period_end = asyncio.Event()
        self.is_upgrading = options.topology.old_binary is not None
        self.damaged_replicas: dict[str, Replica] = {}  # By region, until `check-restart` has passed.
        self.disk_locks: defaultdict[str, asyncio.Lock] = defaultdict(asyncio.Lock)
        self.change_count = 0
        self.is_terminal = False
        self.season_names: list[str] = []
        self.changing_names: set[str] = set()
        self.retired_names: set[str] = set()
        self.refused_retirements: dict[str, list[str]] = {}  # By keyspace, the errors of its attempts.

    async def start_cluster(self, backup_path: Path | None = None) -> None:
        shard_count = self.shard_counts.pop(0) if len(self.shard_counts) > 1 else self.shard_counts[0]
        await self.cluster.start_cluster(shard_count, backup_path)
        self.recorder.ssl_context, self.recorder.auth_token = self.cluster.ssl_context, self.cluster.auth_token
        if self.is_upgrading:
            self.recorder.record_event("upgrade_started")
        if shard_count > 1:
            await self.load_shard_map()

    async def load_shard_map(self) -> None:
        cluster, ranges = self.cluster, None
        async with asyncio.timeout(STALL_TIMEOUT_S):
            while not isinstance(ranges, list) or len(ranges) <= max(peer.shard for peer in cluster.replicas):
                await asyncio.sleep(0.1)
                (ranges,) = await self.recorder.send_unrecorded(cluster.replicas[0], [["CLUSTER", "SLOTS"]], 3)
        cluster.shard_map = ShardMap(sorted(entry[0] for entry in ranges))
        self.record_shard_members(cluster.replicas)

    def record_shard_members(self, members: Sequence[Replica]) -> None:
        replicas = [
            {name: getattr(peer, name) for name in ("name", "shard", "region", "is_spanning", "resp_port", "http_port")}
            for peer in members
        ]
        self.recorder.record_event("shard_map", first_slots=self.cluster.shard_map.first_slots, replicas=replicas)

    async def close_clients(self) -> None:
        for interface in filter(None, self.workload.interfaces):
            await interface.close_clients()

    # Periods

    async def run_periods(self) -> None:
        faults = self.options.faults
        fault_tasks = [self.inject_process_fault] * 2 * bool({"kill", "terminate", "pause", "disk"} & set(faults))
        fault_tasks += [self.inject_partition] * ("partition" in faults) + [self.change_links] * ("links" in faults)
        fault_tasks += [self.inject_sync_fault] * ("sync" in faults) + [self.jump_clock] * ("clock" in faults)
        fault_tasks += [self.cut_off_region] * ("region" in faults) + [self.hold_single_fault] * ("single" in faults)
        fault_tasks += [self.advance_monotonic_clocks] * ("drift" in faults)
        fault_tasks += [self.disturb_datagrams] * ("datagrams" in faults)
        fault_tasks += [self.inject_outage] * ("outage" in faults) + [self.fail_shard] * ("shard" in faults)
        operator_tasks = {"schema": self.change_schema, "export": self.export_state, "members": self.change_members}
        operator_tasks |= {"regions": self.change_regions, "upgrade": self.continue_upgrade}
        operator_tasks["spanning"] = self.add_spanning_region
        overloads = Overloads(self.cluster, self.recorder, self.generator, self.repeat_admin_request, self.period_end)
        operator_tasks |= {"flood": overloads.hold_flood, "memory": overloads.fill_memory}
        await self.measure_convergence()
        for keyspace in self.workload.keyspaces.values():
            self.record_survival(keyspace, keyspace.name)
        if self.has_spanning_region or "shard" in faults:
            await self.repeat_admin_request(
                {"request": "apply_schema", "schema": self.outages.define_probe_keyspaces()}
            )
        while self.recorder.get_time() < self.options.duration_s:
            self.period_end.clear()
            operators = [
                asyncio.create_task(self.repeat_task(operator_tasks[name], 1)) for name in self.options.operations
            ]
            async with self.workload.generate_load(self.options.bulk_updates_per_second):
                injectors = [
                    asyncio.create_task(self.repeat_task(task, self.options.fault_interval_s)) for task in fault_tasks
                ]
                await asyncio.sleep(self.generator.uniform(15, 30))
                self.period_end.set()
            await asyncio.gather(*injectors)
            await self.cluster.set_link_conditions(self.options.topology.round_trip_ms, 0)
            await self.heal_faults()
            if operators:
                finished, unfinished = await asyncio.wait(operators, timeout=STALL_TIMEOUT_S)
                for task in finished:
                    task.result()
                for task in unfinished:
                    task.cancel()
                if unfinished:
                    await self.report_stall(f"an operator command is unfinished {STALL_TIMEOUT_S} s after the heal")
            await self.heal_faults()
            await self.measure_convergence()
            await asyncio.gather(*(self.probe_session(client.session) for client in self.workload.clients))
            await self.settle_refused_retirements()
            if self.shard_counts[0] > self.cluster.shard_map.shard_count or (
                self.options.restores_backup and self.generator.random() < 0.6
            ):
                await self.restore_backup()
            if "destroy" in faults and len(self.cluster.list_regions()) > MIN_SPANNING_REGION_COUNT:
                await self.destroy_region()

    async def probe_session(self, session: Session) -> None:
        """Records whether a converged replica serves a session that has lived through the faults."""
        replica = self.generator.choice(self.cluster.replicas)
        key = self.cluster.shard_map.build_key("counter:probe", replica.shard)
        for _ in range(3):
            reply = await session.execute_command(replica, ["PROGRESS", key])
            if not get_error_code(reply):
                break
        self.recorder.record_event("session_probe", session=session.name, replica=replica.name, reply=reply)

    async def report_stall(self, description: str) -> None:
        self.recorder.record_event("stall", description=description, statuses=await self.list_statuses())
        raise StallError

    async def repeat_task(self, task: Task, interval_s: float) -> None:
        while await self.sleep_within_period(0.1, 2 * interval_s):
            await task()

    async def sleep_within_period(self, min_s: float, max_s: float) -> bool:
        """Returns False, possibly early, once the period has ended."""
        with contextlib.suppress(TimeoutError):
            await asyncio.wait_for(self.period_end.wait(), self.generator.uniform(min_s, max_s))
        return not self.period_end.is_set()

    async def list_statuses(self) -> list[dict[str, Any] | None]:
        return await asyncio.gather(*(self.recorder.get_status(replica, True) for replica in self.cluster.replicas))

    async def heal_faults(self) -> None:
        self.cluster.resume_replicas(self.cluster.replicas)
        self.cluster.start_replicas([replica for replica in self.cluster.replicas if not replica.is_reserved])
        await self.cluster.heal_network()

    async def measure_convergence(self) -> None:
        """Records when the digests became equal, and when every replica was also ready with no key awaiting finality."""
        start, equal_since = self.recorder.get_time(), None
        while True:
            statuses = await self.list_statuses()
            elapsed_s = round(self.recorder.get_time() - start, 3)
            states = {
                status and (status["cluster_id"], status["digest"], status["catalog_version"]) for status in statuses
            }
            is_equal = len(states) == self.cluster.shard_map.shard_count and None not in states
            equal_since = (elapsed_s if equal_since is None else equal_since) if is_equal else None
            if is_equal and all(
                status and status["is_ready"] and not status["closed_key_count"] for status in statuses
            ):
                break
            if elapsed_s > STALL_TIMEOUT_S:
                await self.report_stall(f"no convergence {STALL_TIMEOUT_S} s after the heal; digests equal: {is_equal}")
            self.cluster.start_replicas(self.cluster.replicas)  # Records and restarts a crashed process.
            await asyncio.sleep(0.2)
        self.recorder.record_event(
            "convergence",
            equal_digests_s=equal_since,
            recovered_s=elapsed_s,
            alarms=[f"{status['name']}: {alarm}" for status in statuses if status for alarm in status["alarms"]],
            cold_key_count=sum(status["cold_key_count"] for status in statuses if status),
            **{name: sum(status["counters"][name] for status in statuses if status) for name in STATUS_COUNTERS},
        )

    # Faults

    def select_region_members(self, replica: Replica) -> list[Replica]:
        """Returns the replicas in the region of `replica`: those of its shard, or those of all."""
        has_all_shards = self.cluster.shard_map.shard_count == 1 or self.generator.random() < 0.5
        peers = self.cluster.list_replicas(replica.region)
        return [peer for peer in peers if has_all_shards or peer.shard == replica.shard]

    def select_targets(self) -> list[Replica]:
        """Returns one replica, two of a region, a failure group, a region or the whole cluster."""
        replicas = self.cluster.replicas
        first = self.generator.choice(replicas)
        region = self.select_region_members(first)
        group = [replica for replica in region if replica.failure_group == first.failure_group]
        scopes = [[first], self.generator.sample(region, 2), group, region, replicas]
        return [replica for replica in self.generator.choices(scopes, [14, 3, 3, 1, 0.5])[0] if not replica.is_reserved]

    async def inject_process_fault(self) -> None:
        actions = [name for name in ("kill", "terminate", "pause", "disk") if name in self.options.faults]
        action, targets = self.generator.choice(actions), self.select_targets()
        if not targets:
            return
        for replica in targets:
            replica.is_reserved = True
        if action == "pause":
            self.cluster.pause_replicas(targets)
        elif action == "terminate":
            await self.cluster.terminate_replicas(targets)
        elif action == "disk":
            await self.lose_disk(self.generator.choice(targets), targets)
        else:
            self.cluster.kill_replicas(targets)
            if "disk" in actions and len(targets[0].disk_copies) < MAX_DISK_COPY_COUNT:
                self.cluster.copy_disk(targets[0])
        if await self.sleep_within_period(0, self.generator.choice([0.3, 2, 5])):
            self.cluster.resume_replicas(targets)
            self.cluster.start_replicas(targets)
        for replica in targets:
            replica.is_reserved = False

    async def claim_disk_loss(self, replica: Replica) -> bool:
        """Returns whether the fault model allows the loss of the disk of `replica` now."""
        async with self.disk_locks[replica.holder_region]:
            damaged = self.damaged_replicas.get(replica.holder_region, replica)
            if damaged is not replica:
                arguments = ["replica", "--address", damaged.address, "--timeout-seconds", 1, "check-restart"]
                if (await self.cluster.run_latchdb(*arguments))[0] != 0:
                    return False
                self.recorder.record_event("check_restart_passed", replica=damaged.name)
            self.damaged_replicas[replica.holder_region] = replica
            return True

    async def lose_disk(self, replica: Replica, killed: Sequence[Replica]) -> None:
        is_allowed = await self.claim_disk_loss(replica)
        self.cluster.kill_replicas(killed)
        if is_allowed and replica.disk_copies and self.generator.random() < 0.6:
            self.cluster.roll_back_disk(replica, self.generator.choice(replica.disk_copies))
        elif is_allowed:
            self.cluster.wipe_disk(replica)

    async def inject_partition(self) -> None:
        cluster, generator = self.cluster, self.generator
        first = generator.choice(cluster.replicas)
        region = self.select_region_members(first)
        shuffled = generator.sample(region, len(region))
        split_index = generator.randint(1, len(region) - 1)
        shape = generator.choice(["isolate", "region", "region", "split", "split", "bridge", "random", "random_bridge"])
        if shape == "isolate":
            group = [replica for replica in region if replica.failure_group == first.failure_group]
            await cluster.isolate_replicas(generator.choice([[first], group]))
        else:
            mixed = generator.sample(cluster.replicas, len(cluster.replicas))
            if shape == "bridge":  # The replicas on neither side reach both.
                sides = [shuffled[:split_index], shuffled[split_index:][: generator.randint(1, len(region))]]
            elif shape == "random_bridge":
                sides = [mixed[: len(mixed) // 3], mixed[len(mixed) // 3 : -1]]
            else:
                side = {
                    "region": region if len(region) < len(cluster.replicas) else shuffled[:split_index],
                    "split": shuffled[:split_index],
                    "random": mixed[: len(mixed) // 2],
                }[shape]
                sides = [side, cluster.list_other_replicas(side)]
            generator.shuffle(sides)
            await cluster.partition_network(*sides, is_one_way=generator.random() < 0.3)
        if await self.sleep_within_period(0.3, generator.choice([2, 4, 8])) and generator.random() < 0.8:
            await cluster.heal_network()

    async def cut_off_region(self) -> None:
        region = self.cluster.list_replicas(self.generator.choice(self.cluster.replicas).region)
        await self.cluster.partition_network(region, self.cluster.list_other_replicas(region))
        if await self.sleep_within_period(2, 10):
            await self.cluster.heal_network()

    async def inject_outage(self) -> None:
        shapes = self.options.outage_shapes
        self.outage_shapes = self.outage_shapes or self.generator.sample(shapes, len(shapes))
        blocking_names = {*self.options.faults, *self.options.operations} - NON_BLOCKING_NAMES
        is_only_fault = self.has_spanning_region and not blocking_names
        if is_only_fault:
            await self.wait_for_spanning_members()
        await self.outages.hold_outage(self.outage_shapes.pop(), is_only_fault)
        await self.heal_faults()

    async def fail_shard(self) -> None:
        names = {*self.options.faults, *self.options.operations}
        await self.outages.hold_shard_outage(names <= NON_BLOCKING_NAMES - {"outage"} | {"shard"})

    async def wait_for_spanning_members(self) -> None:
        """Waits until the previous outage is repaired, since the next one would otherwise be a second fault."""
        commands = [
            self.cluster.run_latchdb("replica", "check-restart", "--address", replica.address)
            for replica in self.cluster.replicas
            if replica.is_spanning
        ]
        for status, output in await asyncio.gather(*commands):
            if status != 0:
                self.recorder.record_event("stall", description=f"check-restart fails after an outage: {output[-300:]}")

    async def destroy_region(self) -> None:
        """Probes the survivors under load before `declare-destroyed`, and between it and `accept-loss`."""
        cluster = self.cluster
        dark = cluster.list_replicas(self.generator.choice(cluster.list_regions()))
        arguments = [*(replica.name for replica in dark), "--cluster-directory", cluster.directory / "deployment"]
        await self.wait_for_spanning_members()
        self.has_lost_region = True
        self.damaged_replicas = {name: peer for name, peer in self.damaged_replicas.items() if peer not in dark}
        try:
            async with (
                asyncio.timeout(3 * STALL_TIMEOUT_S),
                self.workload.generate_load(self.options.bulk_updates_per_second),
            ):
                await asyncio.sleep(3)
                visit = await self.outages.destroy_region(dark)
                await self.outages.probe_survivors(dark, "destroyed", visit)
                await self.repeat_command("replica", "declare-destroyed", "--yes", *arguments)
                self.distribute_join_catalog()
                await self.outages.probe_survivors(dark, "declared", visit)
                await self.repeat_command("replica", "accept-loss", "--all-shards", "--yes")
        except TimeoutError:
            await self.report_stall("`declare-destroyed` or `accept-loss` is unfinished")
        await self.heal_faults()
        await self.measure_convergence()
        await asyncio.gather(*(self.probe_session(client.session) for client in self.workload.clients))

    async def hold_single_fault(self) -> None:
        """Impairs one replica or failure group until every other replica has sealed new rounds."""
        cluster, generator = self.cluster, self.generator
        first = generator.choice(cluster.replicas)
        region = cluster.list_replicas(first.region)
        victims = generator.choice([[first], [peer for peer in region if peer.failure_group == first.failure_group]])
        others = cluster.list_other_replicas(victims)
        local, remote = [peer for peer in others if peer in region], [peer for peer in others if peer not in region]
        peers = {
            "all": others,
            "local": local,
            "remote": remote or local,
            "half": generator.sample(others, len(others) // 2),
        }
        peers |= {"one": [generator.choice(local)], "all_but_one": generator.sample(others, len(others) - 1)}
        shape, direction = generator.choice([*peers, "kill", "pause"]), generator.choice(["both", "in", "out"])
        if shape == "kill":
            cluster.kill_replicas(victims)
        elif shape == "pause":
            cluster.pause_replicas(victims)
        else:
            sides = [peers[shape], victims] if direction == "in" else [victims, peers[shape]]
            await cluster.partition_network(*sides, is_one_way=direction != "both")
        await asyncio.sleep(generator.choice([0, 2]))
        latencies = await asyncio.gather(
            *(self.measure_seal(peer, name) for peer in others for name in ("prounds", "hrounds"))
        )
        failures = [latency for latency in latencies if isinstance(latency, str)]
        self.recorder.record_event(
            "seal_latency",
            victims=[victim.name for victim in victims],
            shape=shape,
            direction=direction,
            failures=failures,
            peers=[peer.name for peer in peers.get(shape, [])],
            statuses=await self.list_statuses() if failures else None,
            max_s=max((latency for latency in latencies if not isinstance(latency, str)), default=None),
        )
        await self.heal_faults()
        await asyncio.sleep(2)

    async def measure_seal(self, replica: Replica, keyspace_name: str) -> float | str:
        """Returns the time until a new round is final at `replica`, or after SEAL_TIMEOUT_S the last replies."""
        start, key = self.recorder.get_time(), f"{keyspace_name}:timed{len(self.recorder.events)}_{replica.name}"
        while self.recorder.get_time() < start + SEAL_TIMEOUT_S:
            commands = [["FILL", key, 0, "a"], ["FILL", key, 1, "a"], ["FINAL", key, "WAIT", 1000]]
            replies = await self.recorder.create_session().execute_pipeline(replica, commands)
            if replies == ["OK", "OK", ["a", "a"]]:
                return round(self.recorder.get_time() - start, 2)
            await asyncio.sleep(0.1)
        return f"{key}: {replies[1:]}"

    async def inject_sync_fault(self) -> None:
        targets, is_failing = self.select_targets(), self.generator.random() < 0.6
        for replica in targets:
            self.cluster.set_shim_faults(
                replica, 0 if is_failing else self.generator.choice([50, 300, 1500]), is_failing
            )
        await self.sleep_within_period(0.05, self.generator.choice([0.3, 4]))
        for replica in targets:
            self.cluster.set_shim_faults(replica)

    async def jump_clock(self) -> None:
        for replica in self.select_targets():
            replica.clock_offset_s = self.generator.choice([-1, 0, 1]) * self.generator.choice([1, 5, 60, 3600, 10**6])
            self.cluster.set_shim_faults(replica)

    async def advance_monotonic_clocks(self) -> None:
        """Keeps some replica's timestamps ahead of the others' for the rest of the period."""
        while await self.sleep_within_period(0.05, 0.4):
            replica = self.generator.choice(self.cluster.replicas)
            replica.monotonic_offset_ms += self.generator.randint(20, 200)
            self.cluster.set_shim_faults(replica)

    async def change_links(self) -> None:
        await self.cluster.set_link_conditions(*self.generator.choice([(0, 0), (10, 0), (40, 1), (80, 0), (150, 5)]))
        await self.sleep_within_period(2, 6)

    async def disturb_datagrams(self) -> None:
        """Moves the links between QUIC and TCP, reorders their datagrams, or cuts one, so that frames take a detour."""
        regions = self.generator.sample(self.options.topology.regions, 2)
        choices = [(), ("--block-udp",), ("--reorder-percent", 30), ("--cut-link", ":".join(regions))]
        conditions = self.generator.choice([(20, 0), (80, 3), (150, 10)])
        await self.cluster.set_link_conditions(*conditions, *self.generator.choice(choices))
        await self.sleep_within_period(0.5, 7)

    # Operator commands

    async def repeat_admin_request(self, request: dict[str, Any], is_abandonable: bool = False) -> bool:
        """Repeats `request` at random replicas until it succeeds, or if `is_abandonable`, until it gets ERR."""
        while True:
            replica = self.workload.select_replica()
            reply = await send_to_all_shards(self.recorder, replica, request)
            self.recorder.record_event("admin", replica=replica.name, request=request, reply=reply)
            if "error" not in reply or (is_abandonable and reply["error"] == "ERR"):
                return "error" not in reply
            await asyncio.sleep(0.2)

    def get_current_name(self, name: str) -> str:
        return self.workload.current_names.get(name, [name])[0]

    def select_survival(self, keyspace: Keyspace, name: str) -> Keyspace:
        """Decides whether the new keyspace `name`, which is otherwise like `keyspace`, survives a region."""
        if self.has_spanning_region:
            survives_region = self.options.topology.spanning_mode == "all" or self.generator.random() < 0.6
            keyspace = set_survival(keyspace, survives_region)
            self.record_survival(keyspace, name)
        elif "spanning" in self.options.operations and not self.is_upgrading:
            keyspace = set_survival(keyspace, False)  # The default changes with the first spanning members.
        return keyspace

    def record_survival(self, keyspace: Keyspace, name: str) -> None:
        if keyspace.survives == "region":
            self.recorder.record_event("keyspace_survives_region", keyspace=name)

    async def change_schema(self) -> None:
        workload, generator = self.workload, self.generator
        self.change_count += 1
        action = generator.choice(["season", "season", "group", "group", "trigger", "seal", "move", "move", "retire"])
        open_names = [name for name in self.season_names if name not in workload.sealed_names | self.changing_names]
        if action in ("group", "trigger"):
            await self.add_group(adds_trigger=action == "trigger")
        elif action == "seal" and open_names:
            await self.seal_keyspace(generator.choice(open_names))
        elif action == "move":
            movable = [name for name in self.list_stable_names() if not workload.keyspaces[name].is_counter]
            await self.move_keyspace(generator.choice([name for name in movable if name not in workload.sealed_names]))
        elif action == "retire" and len(workload.sealed_names - self.changing_names) > 2:
            name = generator.choice(sorted(workload.sealed_names - self.changing_names))
            self.changing_names.add(name)
            self.recorder.record_event("retirement_started", keyspace=name)
            request = {"request": "retire_keyspace", "keyspace": self.get_current_name(name), "discard_events": True}
            await self.repeat_admin_request(request, is_abandonable=True)
            self.deactivate_keyspace(name)
        else:
            template_name = generator.choice(list(KEYSPACES))
            keyspace = build_season_keyspace(template_name, f"{template_name}{self.change_count}")
            keyspace = self.select_survival(set_hash_tag(keyspace, self.options.topology.has_tags), keyspace.name)
            self.recorder.record_event("keyspace_added", template=template_name, keyspace=keyspace.name)
            workload.keyspaces[keyspace.name] = keyspace
            workload.active_names += [keyspace.name] * 2  # Clients use the keyspace while the change is undecided.
            with self.reserve_keyspace(keyspace.name):
                await self.repeat_admin_request({"request": "apply_schema", "schema": keyspace.format_definition()})
            if keyspace.triggers and generator.random() < 0.4 and await self.retire_without_discarding(keyspace.name):
                return
            self.season_names.append(keyspace.name)

    async def retire_without_discarding(self, name: str) -> bool:
        """Races with the first events of a new keyspace. Returns whether any shard may have retired it."""
        request = {"request": "retire_keyspace", "keyspace": name}
        self.recorder.record_event("retirement_started", keyspace=name)
        with self.reserve_keyspace(name):
            is_retired = await self.repeat_admin_request(request, is_abandonable=True)
        self.recorder.record_event("checked_retirement", keyspace=name, is_retired=is_retired)
        if is_retired:
            self.deactivate_keyspace(name)
            return True
        replies = [event["reply"] for event in self.recorder.events if event.get("request") == request]
        errors = [reply["message"] for reply in replies]
        if self.cluster.shard_map.shard_count == 1 or all("nothing was changed" in error for error in errors):
            return False
        self.changing_names.add(name)  # Clients keep using it.
        self.refused_retirements[name] = errors
        return True

    def deactivate_keyspace(self, name: str) -> None:
        self.retired_names.add(name)
        self.workload.active_names = [active for active in self.workload.active_names if active != name]

    async def settle_refused_retirements(self) -> None:
        """Records which shards have retired each keyspace of `refused_retirements`. It needs a converged, idle cluster."""
        while self.refused_retirements:
            name, errors = self.refused_retirements.popitem()
            try:
                async with asyncio.timeout(STALL_TIMEOUT_S):
                    shards = range(self.cluster.shard_map.shard_count)
                    retired_shards = [shard for shard in shards if await self.is_retired_in_shard(name, shard)]
                    self.recorder.record_event(
                        "refused_retirement", keyspace=name, retired_shards=retired_shards, errors=errors
                    )
                    if retired_shards:
                        await self.finish_retirement(name, [shard for shard in shards if shard not in retired_shards])
                    else:
                        self.changing_names.discard(name)
                        self.season_names.append(name)
            except TimeoutError:
                await self.report_stall(f"the refused retirement of {name} is unfinished after {STALL_TIMEOUT_S} s")

    async def is_retired_in_shard(self, name: str, shard: int) -> bool:
        """Waits until `shard` has finished or cancelled the retirement of keyspace `name`."""
        replica = self.cluster.list_shard_replicas(shard)[0]
        while not (status := await self.recorder.get_status(replica)) or name in status["refusing_keyspaces"]:
            await asyncio.sleep(0.2)
        reply = await self.recorder.send_admin_request(replica, {"request": "get_schema"})
        return f"# retired: {name}" in reply["schema"].splitlines()

    async def finish_retirement(self, name: str, open_shards: Sequence[int]) -> None:
        """Consumes the events of keyspace `name` in `open_shards`, and repeats the command."""
        for trigger in self.workload.keyspaces[name].triggers:
            for group in trigger.groups:
                await self.drain_feed(self.workload.select_replica(), trigger.name, group, True, open_shards)
        self.recorder.record_event("retirement_started", keyspace=name)
        await self.repeat_admin_request({"request": "retire_keyspace", "keyspace": name})
        self.deactivate_keyspace(name)
        await self.measure_convergence()

    def list_stable_names(self) -> list[str]:
        return [name for name in self.workload.active_names if name not in self.changing_names]

    @contextlib.contextmanager
    def reserve_keyspace(self, name: str) -> Iterator[None]:
        """Keeps concurrent operators to different keyspaces."""
        self.changing_names.add(name)
        yield
        self.changing_names.discard(name)

    async def add_group(self, adds_trigger: bool) -> None:
        workload, group = self.workload, f"group{self.change_count}"
        keyspaces = [workload.keyspaces[name] for name in self.list_stable_names()]
        if adds_trigger:
            keyspace = self.generator.choice(
                [k for k in keyspaces if k.kind in ("weighted", "unit", "max") and not k.is_map]
            )
            threshold = {"weighted": 4**18, "unit": 2, "max": 700}[keyspace.kind]
            can_race = bool(keyspace.hash_tag) or not self.options.topology.has_tags
            winner_count = self.generator.choice([0, 0, 30, 9999]) * can_race
            trigger = Trigger(f"late{self.change_count}", "at_least", threshold, winner_count, ())
            keyspace = replace(keyspace, triggers=(*keyspace.triggers, trigger))
            self.recorder.record_event("trigger_added", keyspace=keyspace.name, trigger=asdict(trigger))
        else:
            keyspace = self.generator.choice([keyspace for keyspace in keyspaces if keyspace.triggers])
            trigger = self.generator.choice(keyspace.triggers)
        triggers = [replace(old, groups=(*old.groups, group)) if old is trigger else old for old in keyspace.triggers]
        keyspace = workload.keyspaces[keyspace.name] = replace(keyspace, triggers=tuple(triggers))
        has_backfill = self.generator.random() < 0.4
        self.recorder.record_event("group_started", trigger=trigger.name, group=group, has_backfill=has_backfill)
        if self.generator.random() < 0.7:
            workload.late_groups.append((trigger.name, group))
        schema = keyspace.format_definition(self.get_current_name(keyspace.name))
        with self.reserve_keyspace(keyspace.name):
            await self.repeat_admin_request({"request": "apply_schema", "schema": schema, "backfill": has_backfill})
        self.recorder.record_event("group_added", trigger=trigger.name, group=group)

    async def seal_keyspace(self, name: str) -> None:
        self.recorder.record_event("seal_started", keyspace=name)
        self.workload.sealed_names.add(name)
        with self.reserve_keyspace(name):
            await self.repeat_admin_request({"request": "seal_keyspace", "keyspace": self.get_current_name(name)})
        self.recorder.record_event("seal_finished", keyspace=name)

    async def move_keyspace(self, name: str) -> None:
        workload, source, destination = self.workload, self.get_current_name(name), f"{name}-{self.change_count}"
        keyspace = workload.keyspaces[name]
        if keyspace.is_sealable and self.generator.random() < 0.6:
            keyspace = replace(keyspace, has_home_region=not keyspace.has_home_region)
        keyspace = self.select_survival(keyspace, destination)
        self.recorder.record_event("move_started", source=source, destination=destination)
        workload.current_names[name] = [source, destination]
        schema = keyspace.format_definition(destination)
        request = {"request": "move_keyspace", "source": source, "destination": destination, "schema": schema}
        with self.reserve_keyspace(name):
            move = asyncio.create_task(self.repeat_admin_request(request, is_abandonable=True))
            if self.generator.random() < 0.4:
                await asyncio.wait([move], timeout=self.generator.uniform(0.1, 1.5))
                self.recorder.record_event("move_cancellation_started", source=source)
                await self.repeat_admin_request({"request": "cancel_move", "source": source}, is_abandonable=True)
            if not await move:
                self.recorder.record_event("move_cancelled", source=source, destination=destination)
                workload.current_names[name] = [source]
                return
        self.recorder.record_event("move_finished", source=source, destination=destination)
        workload.keyspaces[name], workload.current_names[name] = keyspace, [destination]

    async def export_state(self, replica: Replica | None = None) -> None:
        replica, path = replica or self.workload.select_replica(), self.directory / "export.jsonl"
        export_id = len(self.recorder.events)
        self.recorder.record_event("export_started", id=export_id)
        status, output = await self.cluster.run_latchdb(
            "export",
            "--output-file",
            path,
            "--address",
            replica.address,
            "--timeout-seconds",
            30 if self.is_terminal else 4,
        )
        rows = None
        if status == 0:
            lines = path.read_text().splitlines()
            rows = json.loads(f"[{','.join(line for line in lines if not line.startswith(BULK_ROW_PREFIX))}]")
            if not self.workload.is_running and self.is_terminal:
                self.compare_bulk_totals([json.loads(line) for line in lines if line.startswith(BULK_ROW_PREFIX)])
            path.unlink()
        self.recorder.record_event("export", id=export_id, replica=replica.name, rows=rows, output=output[-300:])
        await self.sleep_within_period(2, 6)

    def compare_bulk_totals(self, rows: Sequence[dict[str, str]]) -> None:
        totals, bounds = {row["key"]: int(row["value"]) for row in rows}, self.workload.bulk_bounds
        errors = [
            [key, totals.get(key), low, high]
            for key, (low, high) in bounds.items()
            if not (0 if self.has_lost_region else low) <= totals.get(key, 0) <= high  # They do not survive a region.
        ]
        self.recorder.record_event(
            "bulk_totals", acknowledged_count=sum(low for low, _ in bounds.values()), errors=errors[:20]
        )

    def list_holder_peers(self, replica: Replica) -> list[Replica]:
        return [peer for peer in self.cluster.replicas if peer.holder_region == replica.holder_region]

    async def add_spanning_region(self) -> None:
        if not self.has_spanning_region and not self.is_upgrading:
            await self.add_replicas([(region, region) for region in self.cluster.list_regions()], is_spanning=True)
            self.has_spanning_region = True

    async def change_members(self) -> None:
        """Adds a replica to a region of the initial size or less. Otherwise removes one whose failure group has two."""
        first = self.generator.choice(self.cluster.replicas)
        region, topology = self.list_holder_peers(first), self.options.topology
        groups = [replica.failure_group for replica in region]
        if len(region) <= (len(set(groups)) if first.is_spanning else topology.replicas_per_region):
            await self.add_replicas([(first.region, first.failure_group)], first.is_spanning, first.shard)
        else:
            await self.remove_replica(
                self.generator.choice([peer for peer in region if groups.count(peer.failure_group) > 1])
            )
        await self.sleep_within_period(1, 4)

    async def change_regions(self) -> None:
        """Adds a third region, or removes one that is not HOME_REGION."""
        cluster = self.cluster
        regions = cluster.list_regions()
        if len(regions) < 3:
            region = f"region{len(self.recorder.events)}"
            await self.add_replicas([(region, f"{region}-{group}") for group in "abc"])
        else:
            region = self.generator.choice([region for region in regions if region != HOME_REGION])
            leaving = cluster.list_replicas(region)
            for replica in leaving:
                replica.is_leaving = True
            await self.repeat_command(
                "replica", "remove-region", region, "--yes", "--cluster-directory", cluster.directory / "deployment"
            )
            self.distribute_join_catalog()
            cluster.kill_replicas(leaving)
            for replica in leaving:
                replica.is_removed = True
            cluster.replicas = cluster.list_other_replicas(leaving)
            self.recorder.record_event("region_removed", region=region)
        await self.sleep_within_period(2, 8)

    async def continue_upgrade(self) -> None:
        """Restarts one outdated replica with the new executable, or after the last one, activates its wire version."""
        cluster = self.cluster
        if not self.is_upgrading or not await self.sleep_within_period(1, 4):
            return
        if outdated := [replica for replica in cluster.replicas if replica.is_outdated]:
            if not (replica := self.generator.choice(outdated)).is_reserved:
                replica.is_reserved = True
                await cluster.terminate_replicas([replica])
                replica.is_outdated = replica.is_reserved = False
                cluster.start_replicas([replica])
            return
        _, version_text = await cluster.run_latchdb("--version")
        wire_version = int(re.findall(r"(\d+), storage version", version_text)[0])
        await self.repeat_command("replica", "activate-version", wire_version)
        for replica in cluster.replicas:
            while (await self.recorder.get_status(replica) or {}).get("wire_version") != wire_version:
                await asyncio.sleep(0.2)
        self.is_upgrading = False
        self.recorder.record_event("upgrade_finished")

    async def repeat_command(self, *arguments: object) -> None:
        """Repeats a command of `latchdb` at random replicas until it succeeds."""
        while True:
            sponsor = self.generator.choice([replica for replica in self.cluster.replicas if not replica.is_leaving])
            status, output = await self.cluster.run_latchdb(
                *arguments, "--address", sponsor.address, "--timeout-seconds", 5
            )
            self.recorder.record_event(
                "admin", replica=sponsor.name, request=list(map(str, arguments[:3])), reply=output
            )
            if status == 0:
                return
            await asyncio.sleep(0.2)

    def distribute_join_catalog(self) -> None:
        for member in self.cluster.replicas:
            subdirectory = f"shards/{member.shard}" if self.cluster.shard_map.shard_count > 1 else ""
            path = self.cluster.directory / "deployment" / subdirectory / "join-catalog.bin"
            shutil.copy(path, member.config_file.parent)

    async def add_replicas(
        self, placements: Sequence[tuple[str, str]], is_spanning: bool = False, shard: int | None = None
    ) -> None:
        """Each of `placements` is a region and a failure group. It gets a replica in `shard`, or by default in each."""
        cluster, deployment = self.cluster, self.cluster.directory / "deployment"
        shards = range(cluster.shard_map.shard_count) if shard is None else [shard]
        allocations = [
            await cluster.allocate_replica(index, *placement, is_spanning)
            for index, placement in itertools.product(shards, placements)
        ]
        added, topology_path = [replica for replica, _ in allocations], cluster.directory / "added.toml"
        topology_path.write_text(
            "\n".join([*cluster.topology.settings, *(line for _, lines in allocations for line in lines)])
        )
        self.record_shard_members(added)
        await self.repeat_command("replica", "add", "--topology", topology_path, "--cluster-directory", deployment)
        self.distribute_join_catalog()
        is_new_region = not self.list_holder_peers(added[0])
        for replica in added:
            replica.is_reserved = is_new_region
        cluster.replicas += added
        cluster.start_replicas(added)
        while (
            is_new_region
            and (await cluster.run_latchdb("bootstrap", "--cluster-directory", deployment, "--timeout-seconds", 5))[0]
            != 0
        ):
            await asyncio.sleep(0.5)
        for replica in added:
            replica.is_reserved = False
        self.recorder.record_event("replicas_added", replicas=[replica.name for replica in added])

    async def remove_replica(self, replica: Replica) -> None:
        """Starts `replica` again if its removal needs it. The removed disk counts as a lost one meanwhile."""
        if replica.is_reserved or not await self.claim_disk_loss(replica) or replica.is_reserved:
            return
        replica.is_reserved = True
        self.cluster.resume_replicas([replica])
        await self.cluster.terminate_replicas([replica])
        for attempt_count in itertools.count():
            await asyncio.sleep(0.4)
            peer = self.cluster.find_counterpart(self.workload.select_replica(replica.region), replica.shard)
            request = {"request": "remove_replica", "name": replica.name}
            reply = await self.recorder.send_admin_request(peer, request)
            self.recorder.record_event("admin", replica=peer.name, request=request, reply=reply)
            if "error" not in reply:
                break
            if "last copy" in reply["message"] or (attempt_count > 20 and "holds an open stream" in reply["message"]):
                replica.is_reserved = False
                self.cluster.start_replicas([replica])
                return
        self.cluster.replicas.remove(replica)
        self.damaged_replicas[replica.holder_region] = (
            self.generator.choice(self.list_holder_peers(replica)) if replica.is_spanning or peer.is_spanning else peer
        )
        self.recorder.record_event("replica_removed", replica=replica.name)

    # Terminal reads

    async def read_keys(self, replica: Replica) -> None:
        """Reads every key in a new session, which gives the replica no token to catch up with."""
        workload, session = self.workload, self.recorder.create_session(is_terminal=True)
        queries = []
        for key in workload.keys:
            keyspace = workload.get_keyspace(key)
            if keyspace.name not in self.retired_names:
                queries += build_state_queries(
                    keyspace, workload.address_key(key), keyspace.name in workload.sealed_names
                )
        queries.sort(key=lambda query: workload.find_shard(query[1]))
        for start in range(0, len(queries), TERMINAL_PIPELINE_LENGTH):
            await session.execute_pipeline(replica, queries[start : start + TERMINAL_PIPELINE_LENGTH], 30)

    async def drain_feed(
        self, replica: Replica, trigger: str, group: str, acknowledges: bool, shards: Sequence[int] | None = None
    ) -> None:
        session, keys = self.recorder.create_session(is_terminal=True), set()
        session.interface = None if acknowledges else self.generator.choice(self.workload.interfaces)
        self.recorder.record_event("drain_started", session=session.name)
        for shard in range(self.cluster.shard_map.shard_count) if shards is None else shards:
            counterpart = self.cluster.find_counterpart(replica, shard)
            keys |= await self.read_all_events(session, counterpart, (trigger, group), acknowledges)
        self.recorder.record_event(
            "drain", session=session.name, replica=replica.name, trigger=trigger, group=group, keys=sorted(keys)
        )

    async def read_all_events(
        self, session: Session, replica: Replica, feed: tuple[str, str], acknowledges: bool
    ) -> set[str]:
        """Returns the keys of the events."""
        cursor, empty_count, keys = "0", 0, set()
        for _ in range(300):
            command = ["FEED", *feed, "CURSOR", cursor, "COUNT", 500, "WAIT", 150 * acknowledges]
            page = await session.execute_command(replica, command)
            if get_error_code(page):
                await asyncio.sleep(0.05)
                continue
            cursor, page_keys = page[0], {event[0] for event in page[1]}
            empty_count = 0 if page_keys - keys else empty_count + 1
            keys |= page_keys
            if page_keys and acknowledges:
                await session.execute_command(replica, ["FEEDACK", *feed, *page_keys])
            if empty_count > acknowledges:
                return keys
        self.recorder.record_event("stall", description=f"FEED {feed} at {replica.name} does not end: {page}")
        return keys

    async def restore_backup(self) -> None:
        """Replaces the idle cluster with one that is restored from its backup, so that no update is lost."""
        cluster, path = self.cluster, self.directory / f"{len(self.recorder.events)}.backup"
        status, output = await cluster.run_latchdb("backup", path, "--address", self.workload.select_replica().address)
        if status != 0:
            await self.report_stall(f"backup failed: {output}")
        cluster.stop_cluster()
        shutil.rmtree(cluster.directory / "deployment")
        shutil.rmtree(cluster.directory / "disk_copies", ignore_errors=True)
        cluster.directory = path.with_suffix(".restored")
        self.damaged_replicas.clear()
        for client in self.workload.clients:
            client.session = self.workload.create_session()
        await self.close_clients()
        await self.start_cluster(path)
        self.recorder.record_event("restore")
        await self.repeat_admin_request({"request": "accept_loss"})
        await self.measure_convergence()

    async def read_terminal_state(self) -> None:
        """Reads all keys and feeds, seals every keyspace, and reads the keys again."""
        self.is_terminal = True
        await self.cluster.set_link_conditions(20, 0)
        replicas, workload = self.cluster.replicas, self.workload
        sample = self.generator.sample(replicas, min(TERMINAL_REPLICA_COUNT, len(replicas)))
        for replica in sample:
            await self.read_keys(replica)
        names = sorted(set(workload.active_names))
        feeds = [(t.name, group) for name in names for t in workload.keyspaces[name].triggers for group in t.groups]
        unconsumed_feeds = [feed for feed in feeds if feed[1] == UNCONSUMED_GROUP]
        for replica in self.cluster.list_shard_replicas(0):
            await asyncio.gather(*(self.drain_feed(replica, *feed, False) for feed in unconsumed_feeds))
        await asyncio.gather(*(self.drain_feed(self.generator.choice(replicas), *feed, True) for feed in feeds))
        await self.export_state(self.generator.choice(replicas))
        try:
            async with asyncio.timeout(STALL_TIMEOUT_S):
                for name in self.generator.sample(names, min(len(names), 12)):
                    if name not in workload.sealed_names:
                        await self.seal_keyspace(name)
        except TimeoutError:
            await self.report_stall("the terminal `schema seal` is unfinished")
        await self.measure_convergence()
        for replica in sample[:2]:
            await self.read_keys(replica)
