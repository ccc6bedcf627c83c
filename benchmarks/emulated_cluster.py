"""Starts a cluster on an `EmulatedNetwork`. native/cloud_disk.c gives each replica the syncs of a network disk."""

import contextlib
import json
import signal
import struct
import subprocess
import tempfile
import time
from collections.abc import Iterator, Mapping, Sequence
from dataclasses import dataclass
from pathlib import Path

from emulated_network import CLIENTS, EmulatedNetwork, compile_native, create_shared_file, start_child
from pinned_cluster import run_command

# The namespaces are private, so the ports cannot collide with those of the host.
BASE_PORT = 14000
START_TIMEOUT_S = 60
DISK_CONTROL_BYTES = 48


@dataclass(frozen=True)
class ClusterOptions:
    """Clients neither use nor observe `unused_replicas`. `settings` are lines of the topology's `[limits]` onwards."""

    binary: str
    parent_directory: str
    regions: Sequence[str] = ("eu", "us", "ap")
    replicas_per_region: int = 3
    first_region_size: int | None = None
    has_spanning_members: bool = False
    unused_replicas: Sequence[str] = ()
    extra_schema: str = ""
    settings: str = ""
    mtu: int = 1500
    congestion_control: str = "bbr"
    uses_tls: bool = False
    machine_mbit_per_s: float = 0


def format_replica_table(fields: Mapping[str, object]) -> str:
    """Returns the table of one replica in a topology file."""
    return "[[replicas]]\n" + "".join(f"{key} = {json.dumps(value)}\n" for key, value in fields.items())


def list_replicas(options: ClusterOptions, network: EmulatedNetwork) -> Iterator[dict[str, object]]:
    for region in options.regions:
        size = (region == options.regions[0] and options.first_region_size) or options.replicas_per_region
        for index in range(size + options.has_spanning_members):
            role: dict[str, object] = {"name": f"{region}-{index + 1}", "failure_group": f"{region}-{'abc'[index % 3]}"}
            if index == size:
                role = {"name": f"{region}-s", "spanning": True}
            port = BASE_PORT + 3 * index
            peer_host, client_host = network.get_peer_host(region), network.get_client_host(region)
            if options.machine_mbit_per_s:
                peer_host = client_host = network.add_machine(
                    str(role["name"]), region, index, options.machine_mbit_per_s
                )
            yield role | {
                "region": region,
                "peer_address": f"{peer_host}:{port}",
                "resp_address": f"{client_host}:{port + 1}",
                "http_address": f"{client_host}:{port + 2}",
            }


class EmulatedCluster:
    def __init__(self, stack: contextlib.ExitStack, directory: Path, options: ClusterOptions) -> None:
        self.options, self.directory, self._stack = options, directory, stack
        self.network = EmulatedNetwork(stack, directory, options.regions, options.mtu)
        self.replicas = {str(replica["name"]): replica for replica in list_replicas(options, self.network)}
        self.used_replicas = [
            replica
            for name, replica in self.replicas.items()
            if "spanning" not in replica and name not in options.unused_replicas
        ]
        self.manifest_path, self._deployment = directory / "cluster.json", directory / "deployment"
        self.manifest_path.write_text(json.dumps({"replicas": self.used_replicas}))
        self.client_prefix = self.network.get_command_prefix(CLIENTS)
        if options.uses_tls:
            self.client_prefix += ["env", f"LATCHDB_CA_FILE={self._deployment / 'ca.pem'}"]
            self.client_prefix += [f"LATCHDB_TOKEN_FILE={self._deployment / 'secrets/admin.token'}"]
        self._create_deployment()
        self._disk_library = compile_native("cloud_disk", directory, "-shared", "-fPIC")
        self._disks = {
            name: create_shared_file(directory / f"{name}.disk", DISK_CONTROL_BYTES) for name in self.replicas
        }
        self.processes: dict[str, subprocess.Popen[bytes]] = {}
        for name in self.replicas:
            self.set_disk(name, min_sync_ms=1, max_sync_ms=2)
            self.start_replica(name, options.binary)
        for name in self.replicas:
            self.wait_until_ready(name)

    def _create_deployment(self) -> None:
        options, schema_path, topology_path = self.options, self.directory / "schema.toml", self.directory / "top.toml"
        survives = ["--survives=region"] if options.has_spanning_members else []
        schema_path.write_text(run_command(options.binary, "bench", "schema", *survives) + options.extra_schema)
        tables = "".join(map(format_replica_table, self.replicas.values()))
        topology_path.write_text(f"[limits]\nnetwork_threads = 1\n{options.settings}\n{tables}")
        arguments = [f"--schema={schema_path}", f"--topology={topology_path}", f"--output-directory={self._deployment}"]
        run_command(options.binary, "init", *arguments, *([] if options.uses_tls else ["--insecure"]))

    def get_log_path(self, name: str) -> Path:
        return self.directory / f"{name}.log"

    def start_replica(self, name: str, binary: str) -> None:
        """Call it on the main thread, because the replica ends with the calling thread."""
        namespace = name if self.options.machine_mbit_per_s else str(self.replicas[name]["region"])
        command = [
            *self.network.get_command_prefix(namespace),
            *["env", f"LD_PRELOAD={self._disk_library}", f"DISK_CONTROL_FILE={self.directory / name}.disk"],
            f"CONGESTION_CONTROL={self.options.congestion_control}",
            *[binary, "serve", f"--config={self._deployment / 'replicas' / name}"],
            *([] if self.options.uses_tls else ["--allow-insecure"]),
        ]
        with self.get_log_path(name).open("a") as log:
            self.processes[name] = start_child(self._stack, command, log.fileno())

    def pause_replica(self, name: str, duration_s: float) -> None:
        self.processes[name].send_signal(signal.SIGSTOP)
        time.sleep(duration_s)
        self.processes[name].send_signal(signal.SIGCONT)

    def set_disk(self, name: str, min_sync_ms: int, max_sync_ms: int, mb_per_s: int = 0) -> None:
        self._disks[name][:24] = struct.pack("3q", min_sync_ms * 1000, max_sync_ms * 1000, mb_per_s * 1_000_000)

    def stall_disk(self, name: str, duration_s: float) -> None:
        self._disks[name][24:32] = struct.pack("q", int((time.monotonic() + duration_s) * 1e6))

    def read_disk_counters(self, name: str) -> tuple[int, int]:
        """Returns the number of syncs, and the bytes that they have covered."""
        sync_count, synced_bytes = struct.unpack("2q", self._disks[name][32:48])
        return sync_count, synced_bytes

    def fetch_page(self, name: str, path: str) -> str | None:
        command, scheme = (
            [*self.client_prefix, "curl", "--silent", "--fail", "--noproxy", "*", "--max-time", "3"],
            "http",
        )
        if self.options.uses_tls:
            token = (self._deployment / "secrets/admin.token").read_text().strip()
            command += ["--cacert", str(self._deployment / "ca.pem"), "--oauth2-bearer", token]
            scheme = "https"
        url = f"{scheme}://{self.replicas[name]['http_address']}{path}"
        process = subprocess.run([*command, url], capture_output=True, text=True, check=False)
        return process.stdout if process.returncode == 0 else None

    def read_metrics(self, name: str) -> dict[str, float]:
        lines = (self.fetch_page(name, "/metrics") or "").splitlines()
        samples = (line.rsplit(" ", 1) for line in lines if line and not line.startswith("#"))
        return {metric: float(value) for metric, value in samples}

    def wait_until_ready(self, name: str) -> None:
        deadline = time.monotonic() + START_TIMEOUT_S
        while self.fetch_page(name, "/ready") is None:
            if time.monotonic() > deadline or self.processes[name].poll() is not None:
                raise TimeoutError(f"{name} did not become ready: {self.get_log_path(name).read_text()[-800:]}")
            time.sleep(0.1)


@contextlib.contextmanager
def start_emulated_cluster(options: ClusterOptions) -> Iterator[EmulatedCluster]:
    with tempfile.TemporaryDirectory(dir=options.parent_directory) as directory, contextlib.ExitStack() as stack:
        yield EmulatedCluster(stack, Path(directory), options)
