"""A local cluster. `latchdb cluster` provides the files and the proxy; the replicas are children of this process."""

import asyncio
import json
import os
import shutil
import signal
import ssl
import struct
import subprocess
import time
from collections.abc import Callable, Iterable, Sequence
from dataclasses import dataclass, field
from pathlib import Path
from typing import Any

from model import format_initial_schema

LOOPBACK_HOST = "127.0.0.1"
GRACEFUL_STOP_TIMEOUT_S = 20
PORTS_PER_REPLICA = 4
REMOVED_EXIT_STATUS = 3
SPANNING_REGION = "$spanning"


@dataclass(eq=False)
class Replica:
    name: str
    region: str
    failure_group: str
    resp_port: int
    http_port: int
    config_file: Path
    data_directory: Path
    is_spanning: bool  # If so, `region` is where it stands.
    process: subprocess.Popen[bytes] | None = None
    pause_event: dict[str, Any] | None = None
    is_reserved: bool = False  # Whether a fault or an operator task controls the process.
    is_leaving: bool = False  # Whether `remove-region` may make it exit.
    is_removed: bool = False
    is_outdated: bool = False  # Whether it runs `Topology.old_binary`.
    clock_offset_s: int = 0
    monotonic_offset_ms: int = 0
    disk_copies: list[Path] = field(default_factory=list)

    @property
    def address(self) -> str:
        return f"127.0.0.1:{self.resp_port}"

    @property
    def holder_region(self) -> str:
        """The region whose members hold the logs of this replica's streams."""
        return SPANNING_REGION if self.is_spanning else self.region

    @staticmethod
    def parse_manifest_entry(entry: dict[str, Any]) -> "Replica":
        resp_port, http_port = (int(entry[name].rpartition(":")[2]) for name in ("resp_address", "http_address"))
        paths = Path(entry["config_file"]), Path(entry["data_directory"])
        names = entry["name"], entry["region"], entry["failure_group"]
        return Replica(*names, resp_port, http_port, *paths, entry.get("spanning", False))


@dataclass(frozen=True)
class Topology:
    regions: tuple[str, ...]
    replicas_per_region: int
    settings: tuple[str, ...] = ()
    has_tls: bool = False
    old_binary: Path | None = None  # It creates the cluster, and every second replica runs it.
    round_trip_ms: int = 20  # Between regions, unless a fault changes it.
    spanning_mode: str | None = None  # Which of the initial keyspaces survive a region: "mixed" or "all".


class Cluster:
    def __init__(
        self,
        binary: Path,
        directory: Path,
        base_port: int,
        topology: Topology,
        record_event: Callable[..., dict[str, Any]],
    ) -> None:
        self.binary, self.directory, self.base_port, self.topology = binary, directory, base_port, topology
        self.record_event = record_event
        self.replicas: list[Replica] = []
        self.isolation_event: dict[str, Any] | None = None
        self.manifest_lock = asyncio.Lock()
        self.environment = dict(os.environ)  # Of the replicas.
        self.command_environment = dict(os.environ)
        self.ca_file: str | None = None
        self.auth_token: str | None = None
        self.ssl_context: ssl.SSLContext | None = None
        self.writer_regions: dict[str, str] = {}

    def list_replicas(self, region: str) -> list[Replica]:
        return [replica for replica in self.replicas if replica.region == region]

    def list_regions(self) -> list[str]:
        return sorted({replica.region for replica in self.replicas})

    def list_other_replicas(self, excluded: Sequence[Replica]) -> list[Replica]:
        return [replica for replica in self.replicas if replica not in excluded]

    async def run_latchdb(self, *arguments: object, binary: Path | None = None) -> tuple[int, str]:
        """Returns the exit status, and the standard output followed by the standard error."""
        result = await asyncio.to_thread(
            subprocess.run,
            [binary or self.binary, *map(str, arguments)],
            env=self.command_environment,
            capture_output=True,
            text=True,
            timeout=120,
        )
        return result.returncode, result.stdout + result.stderr

    async def run_cluster_command(self, *arguments: object) -> None:
        async with self.manifest_lock:
            status, output = await self.run_latchdb(
                "cluster", "--directory", self.directory, *arguments, binary=self.topology.old_binary
            )
        if status != 0:
            raise RuntimeError(f"latchdb cluster {arguments} exited with {status}: {output}")

    async def start_cluster(self, backup_path: Path | None = None) -> None:
        schema_path = self.directory.parent / "schema.toml"
        schema_path.write_text(format_initial_schema(self.topology.spanning_mode))
        await self.run_cluster_command(
            "start",
            *(("--restore", backup_path) if backup_path else ("--schema", schema_path)),
            "--base-port",
            self.base_port,
            "--round-trip-ms",
            self.topology.round_trip_ms,
            "--regions",
            ",".join(self.topology.regions),
            "--replicas-per-region",
            self.topology.replicas_per_region,
            *["--spanning"] * bool(self.topology.spanning_mode),
            *["--tls"] * self.topology.has_tls,
            *(f"--set={setting}" for setting in self.topology.settings),
        )
        await self.run_cluster_command("kill", *self.topology.regions)
        manifest = self.load_manifest()
        self.replicas = [Replica.parse_manifest_entry(entry) for entry in manifest["replicas"]]
        for replica in self.replicas[::2]:
            replica.is_outdated = self.topology.old_binary is not None
        if self.topology.has_tls:
            self.ca_file, self.auth_token = manifest["ca_file"], Path(manifest["token_file"]).read_text().strip()
            self.ssl_context = ssl.create_default_context(cafile=self.ca_file)
            self.command_environment |= {
                "LATCHDB_CA_FILE": manifest["ca_file"],
                "LATCHDB_TOKEN_FILE": manifest["token_file"],
            }
        self.start_replicas(self.replicas)

    def enable_fault_shim(self) -> None:
        """Preloads fault_shim.c into the replicas that start after this call."""
        source_path, library_path = Path(__file__).with_name("fault_shim.c"), self.directory.parent / "fault_shim.so"
        subprocess.run(["cc", "-O2", "-shared", "-fPIC", "-o", library_path, source_path], check=True)
        self.environment["LD_PRELOAD"] = str(library_path)

    def set_shim_faults(self, replica: Replica, sync_delay_ms: int = 0, is_sync_failing: bool = False) -> None:
        values = {
            "sync_delay_ms": sync_delay_ms,
            "is_sync_failing": is_sync_failing,
            "clock_offset_s": replica.clock_offset_s,
            "monotonic_offset_ms": replica.monotonic_offset_ms,
        }
        descriptor = os.open(replica.config_file.with_name("faults.bin"), os.O_RDWR | os.O_CREAT)
        os.write(descriptor, struct.pack("4q", *values.values()))
        os.close(descriptor)
        self.record_fault("set_shim_faults", [replica], **values)

    def stop_cluster(self) -> None:
        self.kill_replicas(self.replicas)
        for replica in self.replicas:
            replica.is_removed = True  # After an exception, a fault task could otherwise start it again.
        subprocess.run(
            [self.binary, "cluster", "--directory", self.directory, "stop"],
            capture_output=True,
            timeout=60,
            check=False,
        )

    def load_manifest(self) -> dict[str, Any]:
        return json.loads((self.directory / "cluster.json").read_text())

    def record_fault(self, action: str, replicas: Iterable[Replica], **fields: object) -> None:
        if names := [replica.name for replica in replicas]:
            self.record_event("fault", action=action, replicas=names, **fields)

    def start_replicas(self, replicas: Sequence[Replica]) -> None:
        self.detect_crashes()
        stopped = [replica for replica in replicas if replica.process is None and not replica.is_removed]
        self.record_fault("start", stopped)
        for replica in stopped:
            with (self.directory / "logs" / f"{replica.name}.log").open("a") as log:
                binary = (replica.is_outdated and self.topology.old_binary) or self.binary
                command = [binary, "serve", "--config", replica.config_file]
                replica.process = subprocess.Popen(
                    command, stdin=subprocess.DEVNULL, stdout=log, stderr=log, env=self.environment
                )

    def detect_crashes(self) -> None:
        for replica in self.replicas:
            if replica.process and replica.process.poll() not in (None, 0, -signal.SIGTERM):
                if replica.is_leaving and replica.process.returncode == REMOVED_EXIT_STATUS:
                    continue
                last_log_line = (self.directory / "logs" / f"{replica.name}.log").read_text().splitlines()[-1]
                self.record_event(
                    "crash", replica=replica.name, exit_status=replica.process.returncode, last_log_line=last_log_line
                )
                replica.process = None

    def kill_replicas(self, replicas: Sequence[Replica]) -> None:
        self.detect_crashes()
        running = {replica: replica.process for replica in replicas if replica.process}
        for process in running.values():
            process.kill()
        self.record_fault("kill", running)
        for replica, process in running.items():
            process.wait()
            replica.process = None
            self.end_pause(replica)

    async def terminate_replicas(self, replicas: Sequence[Replica]) -> None:
        self.record_fault("terminate", replicas)
        processes = {replica: replica.process for replica in replicas if replica.process}
        for process in processes.values():
            process.terminate()
        deadline = time.monotonic() + GRACEFUL_STOP_TIMEOUT_S
        while any(process.poll() is None for process in processes.values()) and time.monotonic() < deadline:
            await asyncio.sleep(0.02)
        elapsed_s = time.monotonic() - deadline + GRACEFUL_STOP_TIMEOUT_S
        self.record_event("exit", replicas=[replica.name for replica in processes], elapsed_s=elapsed_s)
        self.detect_crashes()
        for replica, process in processes.items():
            if process.poll() is None:
                self.record_event("stall", description=f"{replica.name} runs {GRACEFUL_STOP_TIMEOUT_S} s after SIGTERM")
                self.kill_replicas([replica])
            replica.process = None

    def pause_replicas(self, replicas: Sequence[Replica]) -> None:
        self.record_fault("pause", replicas)
        for replica in replicas:
            if replica.process:
                replica.pause_event = self.record_event("pause", replica=replica.name, end=None)
                replica.process.send_signal(signal.SIGSTOP)

    def resume_replicas(self, replicas: Sequence[Replica]) -> None:
        for replica in replicas:
            if replica.process and replica.pause_event:
                replica.process.send_signal(signal.SIGCONT)
                self.end_pause(replica)

    def end_pause(self, replica: Replica) -> None:
        if replica.pause_event:
            replica.pause_event["end"] = self.record_event("resume", replica=replica.name)["time"]
            replica.pause_event = None

    def copy_disk(self, replica: Replica) -> None:
        """Saves the data directory of the stopped `replica` for `roll_back_disk`."""
        path = self.directory / "disk_copies" / f"{replica.name}-{len(replica.disk_copies)}"
        replica.disk_copies.append(shutil.copytree(replica.data_directory, path))
        self.record_fault("copy_disk", [replica], copy=path.name)

    def roll_back_disk(self, replica: Replica, copy: Path) -> None:
        shutil.rmtree(replica.data_directory)
        shutil.copytree(copy, replica.data_directory)
        self.record_fault("roll_back_disk", [replica], copy=copy.name)

    def wipe_disk(self, replica: Replica) -> None:
        shutil.rmtree(replica.data_directory)
        replica.data_directory.mkdir()
        self.record_fault("wipe_disk", [replica])

    async def partition_network(self, *sides: Sequence[Replica], is_one_way: bool = False) -> None:
        self.end_isolation()
        names = [",".join(replica.name for replica in side) for side in sides]
        await self.run_cluster_command("partition", *names, *(["--one-way"] if is_one_way else []))
        self.record_event("fault", action="one_way_partition" if is_one_way else "partition", sides=names)

    async def isolate_replicas(self, replicas: Sequence[Replica], is_whole_region: bool = False) -> None:
        """Partitions `replicas`, which are of one failure group or are a whole region, from all others."""
        await self.partition_network(replicas, self.list_other_replicas(replicas))
        self.isolation_event = self.record_event(
            "isolation", replicas=[replica.name for replica in replicas], is_whole_region=is_whole_region, end=None
        )

    def end_isolation(self) -> None:
        if self.isolation_event:
            self.isolation_event["end"] = self.record_event("isolation_end")["time"]
            self.isolation_event = None

    async def heal_network(self) -> None:
        self.end_isolation()
        await self.run_cluster_command("heal")
        self.record_event("fault", action="heal")

    async def set_link_conditions(self, round_trip_ms: int, loss_percent: int) -> None:
        await self.run_cluster_command("network", "--round-trip-ms", round_trip_ms, "--loss-percent", loss_percent)
        self.record_event("fault", action="link_conditions", round_trip_ms=round_trip_ms, loss_percent=loss_percent)

    async def allocate_replica(self, region: str, failure_group: str, is_spanning: bool) -> tuple[Replica, list[str]]:
        """Adds a replica to the proxy's manifest. Returns it with its lines of a topology file."""
        async with self.manifest_lock:
            manifest = self.load_manifest()
            index = len(manifest["replicas"])
            name = f"{region}-added{index}"
            first_port = self.base_port + PORTS_PER_REPLICA * index + 1
            resp, http, peer, listen = (f"127.0.0.1:{first_port + offset}" for offset in range(PORTS_PER_REPLICA))
            directory = self.directory / "deployment" / "replicas" / name
            member = {"name": name, "region": region, "failure_group": failure_group}
            member |= {"resp_address": resp, "http_address": http, "peer_address": peer}
            paths = {"config_file": str(directory / "latchdb.toml"), "data_directory": str(directory / "data")}
            manifest["replicas"].append(
                member | paths | {"peer_listen_address": listen, "pid": None, "spanning": is_spanning}
            )
            (self.directory / "cluster.json").write_text(json.dumps(manifest))
        if self.isolation_event and self.isolation_event["is_whole_region"]:
            self.end_isolation()  # The new replica is on no side of the partition, and therefore reaches all.
        # Any network command makes the proxy reload the manifest.
        await self.set_link_conditions(manifest["conditions"]["round_trip_ms"], 0)
        lines = ["[[replicas]]", *(f'{key} = "{value}"' for key, value in member.items())]
        lines.append(f'listen = {{ resp = "{resp}", http = "{http}", peer = "{listen}" }}')
        if is_spanning:
            lines = [line for line in lines if not line.startswith("failure_group")] + ["spanning = true"]
        return Replica.parse_manifest_entry(manifest["replicas"][-1]), lines
