"""Replicas whose inbound peer connections pass through TCP proxies."""

import socket
import threading
import time

from convergence import IS_CONTROL, fill_rounds, measure_convergence
from harness import DEFAULT_SCHEMA, EU_NAMES, Cluster
from resp import parse_address

# The preamble of a peer connection has its lane at `LANE_OFFSET`.
LANE_OFFSET, REPAIR_LANE = 10, 2


class Proxy:
    """Forwards TCP connections from `address` to `upstream_address`."""

    def __init__(self, address: str, upstream_address: str) -> None:
        self.listener, self.upstream_address = socket.create_server(parse_address(address)), upstream_address
        self.generation, self.is_partitioned = 0, False
        self.sockets: list[socket.socket] = []
        self.repair_sockets: set[socket.socket] = set()
        self.stalled_sockets: set[socket.socket] = set()
        # The bandwidth that all connections share, and when it is next unused.
        self.bytes_per_second, self.idle_at, self.lock = float("inf"), 0.0, threading.Lock()
        self.byte_count = 0
        threading.Thread(target=self.accept_connections, daemon=True).start()

    def accept_connections(self) -> None:
        while True:
            client, _ = self.listener.accept()
            self.sockets.append(client)
            if self.is_partitioned:
                continue
            try:
                upstream = socket.create_connection(parse_address(self.upstream_address))
            except OSError:
                client.close()
                continue
            self.sockets.append(upstream)
            preamble = client.recv(LANE_OFFSET + 1, socket.MSG_PEEK | socket.MSG_WAITALL)
            if preamble[LANE_OFFSET:] == bytes([REPAIR_LANE]):
                self.repair_sockets |= {client, upstream}
            for pair in (client, upstream), (upstream, client):
                pair[0].setsockopt(socket.IPPROTO_TCP, socket.TCP_NODELAY, 1)
                threading.Thread(target=self.forward_bytes, args=(*pair, self.generation), daemon=True).start()

    def forward_bytes(self, source: socket.socket, destination: socket.socket, generation: int) -> None:
        def is_open() -> bool:
            return generation == self.generation and source not in self.stalled_sockets

        try:
            while (data := source.recv(65536)) and is_open():
                self.wait_for_bandwidth(len(data))
                destination.sendall(data)
            if is_open():
                destination.shutdown(socket.SHUT_WR)
        except OSError:
            pass

    def wait_for_bandwidth(self, byte_count: int) -> None:
        with self.lock:
            self.byte_count += byte_count
            self.idle_at = sent_at = max(self.idle_at, time.monotonic()) + byte_count / self.bytes_per_second
        time.sleep(max(0, sent_at - time.monotonic()))

    def begin_partition(self) -> None:
        self.generation, self.is_partitioned = self.generation + 1, True

    def end_partition(self, closes_connections: bool) -> None:
        stalled_sockets, self.is_partitioned = list(self.sockets), False
        for stalled_socket in stalled_sockets if closes_connections else []:
            stalled_socket.close()


def start_behind_proxies(cluster: Cluster) -> dict[str, Proxy]:
    lines, proxies = [], {}
    for name in EU_NAMES:
        fields = {"name": name, "region": "eu", "failure_group": f"group-{name}"}
        fields |= {f"{listener}_address": cluster.allocate_address() for listener in ("resp", "http", "peer")}
        bound_address = cluster.allocate_address()
        lines += ["[[replicas]]", *(f'{field} = "{value}"' for field, value in fields.items())]
        addresses = {"peer": bound_address, "resp": fields["resp_address"], "http": fields["http_address"]}
        lines += ["listen = { " + ", ".join(f'{key} = "{value}"' for key, value in addresses.items()) + " }"]
        cluster.replicas[name] = {**fields, "config_file": cluster.directory / f"output/replicas/{name}/latchdb.toml"}
        proxies[name] = Proxy(fields["peer_address"], bound_address)
    topology = cluster.write_file("topology.toml", "\n".join(lines))
    schema = cluster.write_file("schema.toml", DEFAULT_SCHEMA)
    cluster.run_latchdb(
        "init", "--topology", topology, "--schema", schema, "--output-directory", "output", "--insecure"
    )
    cluster.start_replicas(*EU_NAMES)
    cluster.require_readiness(*EU_NAMES)
    return proxies


def measure_limited_heal(cluster: Cluster, changed_mib: int, mib_per_second: float) -> tuple[float, int]:
    """Heals eu-3 with a limited bandwidth. Returns the seconds until equal digests, and the MiB that it has received."""
    proxy = start_behind_proxies(cluster)["eu-3"]
    proxy.begin_partition()
    time.sleep(2)
    fill_rounds(cluster, "eu-1", changed_mib << 20, 2000)
    if not IS_CONTROL:
        proxy.bytes_per_second = mib_per_second * (1 << 20)
    initial_count = proxy.byte_count
    proxy.end_partition(closes_connections=True)
    seconds = measure_convergence(cluster, EU_NAMES, time.monotonic(), 60)
    return seconds, (proxy.byte_count - initial_count) >> 20
