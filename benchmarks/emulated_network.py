"""One network namespace for each region, joined by native/wan_emulator.c. It needs root, `ip`, `cc` and /dev/net/tun.

TCP and UDP between regions cross the kernel's network stack and TUN devices with a real MTU. Clients run in a further
namespace, and reach every region without delay. The namespaces have no route to the host's network, and they end with
this process.
"""

import contextlib
import itertools
import mmap
import struct
import subprocess
from collections.abc import Sequence
from dataclasses import dataclass
from pathlib import Path
from typing import NamedTuple

from pinned_cluster import run_command

CLIENTS = "clients"
ROUND_TRIPS_MS = {
    ("eu", "us"): 80,
    ("ap", "us"): 120,
    ("ap", "eu"): 160,
    ("sa", "us"): 110,
    ("eu", "sa"): 180,
    ("ap", "sa"): 260,
}
NAMESPACE_HOLDER = ["unshare", "--net", "sh", "-ec", "ip link set lo up; echo ready; exec sleep infinity"]
# These three mirror the constant and `struct link` of wan_emulator.c.
MAX_REGIONS = 8
LINK_SETTINGS = struct.Struct("7q")
LINK_COUNTERS = struct.Struct("4q")
LINK_BYTES = LINK_SETTINGS.size + LINK_COUNTERS.size


@dataclass(frozen=True)
class LinkConditions:
    """One direction of a link. `mbit_per_s` 0 is unlimited. With `burst_ms`, whole periods of that length are lost."""

    loss_percent: float = 0
    burst_ms: float = 0
    jitter_ms: float = 0
    mbit_per_s: float = 0
    queue_ms: float = 50
    is_udp_blocked: bool = False


CLEAR_LINK, CUT_LINK = LinkConditions(), LinkConditions(loss_percent=100)


class LinkCounters(NamedTuple):
    sent_bytes: int
    sent_udp_bytes: int
    sent_count: int
    dropped_count: int


def compile_native(name: str, directory: Path, *flags: str) -> Path:
    source = Path(__file__).resolve().parent / "native" / f"{name}.c"
    run_command("cc", "-O2", *flags, "-o", str(directory / name), str(source))
    return directory / name


def create_shared_file(path: Path, size: int) -> mmap.mmap:
    path.write_bytes(bytes(size))
    with path.open("r+b") as file:
        return mmap.mmap(file.fileno(), size)


def start_child(stack: contextlib.ExitStack, command: Sequence[str], output: int) -> subprocess.Popen[bytes]:
    """Starts a process that is killed when `stack` unwinds, or when the calling thread ends."""
    process = subprocess.Popen(["setpriv", "--pdeathsig=KILL", *command], stdout=output, stderr=output)
    stack.enter_context(process)
    stack.callback(process.kill)
    return process


class EmulatedNetwork:
    def __init__(self, stack: contextlib.ExitStack, directory: Path, regions: Sequence[str], mtu: int) -> None:
        self.regions = list(regions)
        self._stack = stack
        self._mtu, self._bridged_regions = mtu, set[str]()
        self._holder_pids = {name: self._start_until_ready(NAMESPACE_HOLDER).pid for name in [CLIENTS, *regions]}
        self._links = create_shared_file(directory / "links.bin", MAX_REGIONS**2 * LINK_BYTES)
        self.set_links(CLEAR_LINK)
        emulator = [str(compile_native("wan_emulator", directory)), str(directory / "links.bin")]
        emulator += [f"wan{index}" for index in range(len(regions))]
        self._start_until_ready([*self.get_command_prefix(CLIENTS), "nice", "-n", "-15", *emulator])
        for index, region in enumerate(regions):
            self._run_ip_commands(
                CLIENTS,
                f"link set wan{index} netns {self._holder_pids[region]}",
                f"link add name lan{index} type veth peer name clients netns {self._holder_pids[region]}",
                f"addr add 198.19.{index}.2/24 dev lan{index}",
                f"link set lan{index} up",
            )
            self._run_ip_commands(
                region,
                f"addr add {self.get_peer_host(region)}/16 dev wan{index}",
                f"link set wan{index} mtu {mtu} txqueuelen 20000 up",
                f"addr add {self.get_client_host(region)}/24 dev clients",
                "link set clients up",
            )

    def add_machine(self, name: str, region: str, index: int, mbit_per_s: float) -> str:
        """Creates the namespace `name` in `region`, and returns its address.

        Its interface carries `mbit_per_s` each way, and has one long queue for each direction.
        """
        region_index = self.regions.index(region)
        gateway, host = f"198.18.{region_index}.254", f"198.18.{region_index}.{2 + index}"
        if region not in self._bridged_regions:
            self._bridged_regions.add(region)
            self._run_ip_commands(
                region, "link add name site type bridge", f"addr add {gateway}/24 dev site", "link set site up"
            )
            run_command(*self.get_command_prefix(region), "sh", "-ec", "echo 1 > /proc/sys/net/ipv4/ip_forward")
            self._run_ip_commands(CLIENTS, f"route add 198.18.{region_index}.0/24 via {self.get_client_host(region)}")
        self._holder_pids[name] = self._start_until_ready(NAMESPACE_HOLDER).pid
        peer = f"peer name eth0 mtu {self._mtu} netns {self._holder_pids[name]}"
        self._run_ip_commands(
            region,
            f"link add name port{index} mtu {self._mtu} type veth {peer}",
            f"link set port{index} master site up",
        )
        self._run_ip_commands(
            name, f"addr add {host}/24 dev eth0", "link set eth0 up", f"route add default via {gateway}"
        )
        for namespace, device in [(region, f"port{index}"), (name, "eth0")]:
            shaper = f"tc qdisc add dev {device} root tbf rate {mbit_per_s}mbit burst 128k latency 1s"
            run_command(*self.get_command_prefix(namespace), *shaper.split())
        return host

    def _start_until_ready(self, command: Sequence[str]) -> subprocess.Popen[bytes]:
        process = start_child(self._stack, command, subprocess.PIPE)
        assert process.stdout is not None
        if process.stdout.readline() != b"ready\n":
            raise RuntimeError(f"{' '.join(command)} failed: {process.communicate()[1].decode()}")
        return process

    def _run_ip_commands(self, namespace: str, *commands: str) -> None:
        for command in commands:
            run_command(*self.get_command_prefix(namespace), "ip", *command.split())

    def _get_link_offset(self, source: str, destination: str) -> int:
        return (self.regions.index(source) * MAX_REGIONS + self.regions.index(destination)) * LINK_BYTES

    def get_command_prefix(self, namespace: str) -> list[str]:
        """Returns the words that run a command in a region, or in `CLIENTS`."""
        return ["nsenter", f"--net=/proc/{self._holder_pids[namespace]}/ns/net"]

    def get_peer_host(self, region: str) -> str:
        return f"198.18.{self.regions.index(region)}.1"

    def get_client_host(self, region: str) -> str:
        return f"198.19.{self.regions.index(region)}.1"

    def format_round_trips(self) -> str:
        """Returns the value for `latchdb bench run --round-trip-ms`."""
        pairs = itertools.combinations(sorted(self.regions), 2)
        return ",".join(f"{first}:{second}={ROUND_TRIPS_MS[first, second]}" for first, second in pairs) or "0"

    def set_link(self, source: str, destination: str, conditions: LinkConditions) -> None:
        settings = LINK_SETTINGS.pack(
            ROUND_TRIPS_MS[min(source, destination), max(source, destination)] * 500,
            round(conditions.jitter_ms * 1000),
            round(conditions.loss_percent * 10_000),
            round(conditions.burst_ms * 1000),
            round(conditions.mbit_per_s * 125_000),
            round(conditions.queue_ms * 1000),
            conditions.is_udp_blocked,
        )
        offset = self._get_link_offset(source, destination)
        self._links[offset : offset + len(settings)] = settings

    def set_links(self, conditions: LinkConditions, region: str | None = None) -> None:
        """Sets both directions of every link, or of the links of `region`."""
        for source, destination in itertools.permutations(self.regions, 2):
            if region in (None, source, destination):
                self.set_link(source, destination, conditions)

    def read_link_counters(self, source: str, destination: str) -> LinkCounters:
        offset = self._get_link_offset(source, destination) + LINK_SETTINGS.size
        return LinkCounters(*LINK_COUNTERS.unpack_from(self._links, offset))
