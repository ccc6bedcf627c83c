"""Starts three replicas of latchdb, Valkey or PostgreSQL with the prize job's schema, and with equal durability."""

import contextlib
import json
import os
import pwd
import socket
import subprocess
import sys
import time
from collections.abc import Iterator, Sequence
from dataclasses import dataclass
from pathlib import Path

from pinned_cluster import REPLICA_COUNT, CoreAssignment, run_command, start_cluster

START_TIMEOUT_S = 60
PORTS_PER_SHARD = 20
LATCHDB_SCHEMA = """
[keyspaces.wins]
type = "tally"
max_amount = 1
triggers.prize = { at_least = 100, groups = ["payer"] }

[keyspaces.board]
type = "map(max)"
progress_cap = 1_000_000_000_000_000
progress_top = 100
progress_above = 1_000_000
"""
VALKEY_CONFIG = """
bind 127.0.0.1
appendonly yes
appendfsync always
# Snapshots and log rewrites would only slow Valkey down.
save ""
auto-aof-rewrite-percentage 0
repl-diskless-sync-delay 0
repl-backlog-size 10mb
client-output-buffer-limit replica 0 0 0
set-max-intset-entries 4096
latency-tracking no
tcp-backlog 4096
logfile valkey.log
"""
VALKEY_FUNCTION = """#!lua name=prizes
redis.register_function('record_wins', function(keys, match_ids)
  local call = redis.call
  for index = 1, #keys do
    local key = keys[index]
    if call('SADD', key, match_ids[index]) == 1 and call('SCARD', key) == 100 then
      call('XADD', 'prizes', '*', 'key', key)
    end
  end
  return #keys
end)
"""
POSTGRES_CONFIG = """
listen_addresses = '127.0.0.1'
unix_socket_directories = ''
max_connections = 2100
max_wal_size = 32GB
checkpoint_timeout = 1h
wal_buffers = 64MB
jit = off
max_parallel_workers_per_gather = 0
plan_cache_mode = force_generic_plan
enable_seqscan = off
"""
POSTGRES_SCHEMA = """
create table matches (player int, match uuid, primary key (player, match));
create table wins (player int primary key, win_count int) with (fillfactor = 70);
create table prizes (player int primary key);
create table board (player int primary key, score bigint);
create index on board (score);
"""


@dataclass(frozen=True)
class SystemOptions:
    """With `is_capped`, latchdb and Valkey stop counting a player at 100.

    Without `spreads_primaries`, all of Valkey's primaries run on the first set of cores.
    """

    latchdb: str
    cores: CoreAssignment
    base_port: int
    is_capped: bool
    spreads_primaries: bool


@dataclass(frozen=True)
class PeerCluster:
    """`shards` has the ports of each shard, primary first. `pids` are the processes on the first replica's cores."""

    shards: list[list[int]]
    pids: list[int]


def list_shard_ports(options: SystemOptions, shard_index: int) -> list[int]:
    return [options.base_port + PORTS_PER_SHARD * shard_index + index for index in range(REPLICA_COUNT)]


def is_valkey_replica_ready(port: int) -> bool:
    """Whether the replica has synchronized, and has finished the rewrite that starts its log."""
    try:
        with socket.create_connection(("127.0.0.1", port), timeout=5) as connection:
            connection.sendall(b"INFO replication persistence\r\nQUIT\r\n")
            report = connection.makefile().read()
    except OSError:
        return False
    return all(field in report for field in ["master_link_status:up", "aof_enabled:1", "aof_rewrite_in_progress:0"])


@contextlib.contextmanager
def start_valkey_shard(
    directory: Path, ports: Sequence[int], core_lists: Sequence[str], config: str
) -> Iterator[list[int]]:
    """Starts a primary on the first of `ports`, and its replicas. Yields their process IDs."""
    with contextlib.ExitStack() as stack:
        pids = []
        for port, cores in zip(ports, core_lists, strict=True):
            data_directory = directory / str(port)
            data_directory.mkdir()
            primary = "" if port == ports[0] else f"replicaof 127.0.0.1 {ports[0]}\n"
            (data_directory / "valkey.conf").write_text(f"{VALKEY_CONFIG}port {port}\n{primary}{config}\n")
            command = ["taskset", "-c", cores, "valkey-server", "valkey.conf"]
            process = stack.enter_context(subprocess.Popen(command, cwd=data_directory))
            stack.callback(process.kill)
            pids.append(process.pid)
        deadline = time.monotonic() + START_TIMEOUT_S
        while not all(map(is_valkey_replica_ready, ports[1:])):
            if time.monotonic() > deadline:
                sys.exit(f"the Valkey replicas were not ready after {START_TIMEOUT_S} s")
            time.sleep(0.05)
        yield pids


@contextlib.contextmanager
def start_latchdb(options: SystemOptions, directory: Path, settings: list[str]) -> Iterator[PeerCluster]:
    """`settings` has the shard count, and then any `TABLE.KEY=VALUE` of latchdb.toml, or the path of another binary.

    Each shard is a separate cluster with an equal part of the cores. The driver divides the players, as for Valkey.
    """
    shard_count = int(settings[0]) if settings else 1
    binary = next((setting for setting in settings[1:] if "=" not in setting), options.latchdb)
    overrides = [f"--set={setting}" for setting in settings[1:] if "=" in setting]
    schema = LATCHDB_SCHEMA.replace('"tally"', '"tally(100)"') if options.is_capped else LATCHDB_SCHEMA
    cluster = PeerCluster([list_shard_ports(options, index) for index in range(shard_count)], [])
    with contextlib.ExitStack() as stack:
        for index, ports in enumerate(cluster.shards):
            core_lists = [",".join(cores.split(",")[index::shard_count]) or cores for cores in options.cores.replicas]
            (directory / str(index)).mkdir()
            cores, arguments = CoreAssignment(core_lists, ""), [f"--base-port={ports[0]}", *overrides]
            manifest_path = stack.enter_context(start_cluster(binary, directory / str(index), cores, arguments, schema))
            cluster.pids.append(json.loads(manifest_path.read_text())["replicas"][0]["pid"])
        yield cluster


@contextlib.contextmanager
def start_valkey(options: SystemOptions, directory: Path, settings: list[str]) -> Iterator[PeerCluster]:
    """`settings` has the shard count and the I/O thread count."""
    shard_count, io_thread_count = map(int, settings or ["1", "1"])
    function = VALKEY_FUNCTION.replace("if ", "if call('SCARD', key) < 100 and " if options.is_capped else "if ")
    cluster = PeerCluster([list_shard_ports(options, index) for index in range(shard_count)], [])
    with contextlib.ExitStack() as stack:
        for index, ports in enumerate(cluster.shards):
            rotation = index if options.spreads_primaries else 0
            core_lists = [
                options.cores.replicas[(rotation + offset) % REPLICA_COUNT] for offset in range(REPLICA_COUNT)
            ]
            pids = stack.enter_context(
                start_valkey_shard(directory, ports, core_lists, f"io-threads {io_thread_count}")
            )
            cluster.pids.append(pids[-rotation % REPLICA_COUNT])
            run_command("valkey-cli", "-e", "-p", str(ports[0]), "FUNCTION", "LOAD", function)
        yield cluster


@contextlib.contextmanager
def start_postgres(options: SystemOptions, directory: Path, settings: list[str]) -> Iterator[PeerCluster]:
    """Each of `settings` is a line of postgresql.conf."""
    ports, prefix = list_shard_ports(options, 0), ["env", f"--chdir={directory}"]
    # PostgreSQL does not run as root.
    if os.geteuid() == 0:
        user = pwd.getpwnam("nobody")
        os.chown(directory, user.pw_uid, -1)
        prefix += ["setpriv", f"--reuid={user.pw_uid}", f"--regid={user.pw_gid}", "--clear-groups"]
    primary = ["-h", "127.0.0.1", "-p", str(ports[0]), "-U", "postgres"]
    with contextlib.ExitStack() as stack:
        for port, cores in zip(ports, options.cores.replicas, strict=True):
            if port == ports[0]:
                run_command(*prefix, "initdb", "-D", str(port), "-U", "postgres", "-A", "trust", "--no-sync")
                with (directory / str(port) / "postgresql.conf").open("a") as config:
                    config.write("\n".join([POSTGRES_CONFIG, "synchronous_standby_names = 'ANY 1 (*)'", *settings, ""]))
            else:
                run_command(*prefix, "pg_basebackup", *primary, "-D", str(port), "-R", "-c", "fast", "--no-sync")
            control = [*prefix, "pg_ctl", "-D", str(port), "-l", f"{port}.log"]
            run_command("taskset", "-c", cores, *control, "-o", f"-p {port}", "start")
            stack.callback(run_command, *control, "-m", "immediate", "stop")
        run_command("psql", *primary, "-c", POSTGRES_SCHEMA)
        yield PeerCluster([ports], [])


STARTERS = {"latchdb": start_latchdb, "valkey": start_valkey, "postgres": start_postgres}
