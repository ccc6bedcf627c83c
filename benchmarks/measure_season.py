#!/usr/bin/env python3
"""Runs steps on a scale model of a season, on three local replicas, and prints one JSON object for each.

--scale divides the 30 million keys, the peak's rate, the matches of season_matches.py and the memory limit of 4 GiB. The
cluster stays in --directory, so that a later call can continue with other steps, cores or another --binary.

  DAY or FIRST-LAST  sends the matches of those days
  prizes             brings nearly every tally of the benchmark to its cap, which takes six days of a season
  large_rounds       adds 1 GB of rounds of 2,300 random bytes, the size of 64 UUIDs
  peak               runs the scaled peak
  seals              times new rounds in an empty keyspace, and in that of the matches: p50 and p99 in ms
  redelivery         sends day 1 again, and fails if that changes a digest
  digest             times a digest after a load
  restart, rebuild   kill a replica, and time its start with its files or without them
  backup             times a full backup
"""

import argparse
import functools
import json
import os
import shutil
import subprocess
import sys
import time
from concurrent.futures import ProcessPoolExecutor
from pathlib import Path

import season_matches
from measure_cold_data import HISTORY_SCHEMA, Cluster, encode_command, fill_rounds, open_connection
from measure_filter_cache import time_seals
from pinned_cluster import DEFAULT_BINARY, assign_cores, run_command

# The benchmark has the keys that are not the tallies of season_matches.py.
KEY_COUNT = 30_000_000 - season_matches.PLAYER_COUNT
PEAK_RATE = 2_000_000
MEMORY_LIMIT_BYTES = 4 << 30
STATE_DELTA_THRESHOLD_BYTES = 64 << 20
PRIZE_RATE = 100_000
LARGE_ROUND_COUNT, LARGE_ROUND_BYTES = 430_000, 2300


class Season:
    def __init__(self, arguments: argparse.Namespace) -> None:
        self.arguments, self.scale = arguments, arguments.scale
        self.cluster = Cluster(arguments.binary, arguments.directory / "cluster.json")
        self.cores = assign_cores(arguments.cores_per_replica)

    def list_addresses(self) -> list[str]:
        return [replica["resp_address"] for replica in self.cluster.list_replicas()]

    def pin_replicas(self) -> None:
        for replica, cores in zip(self.cluster.list_replicas(), self.cores.replicas, strict=True):
            run_command("taskset", "--all-tasks", "--cpu-list", "--pid", cores, str(replica["pid"]))

    def start_cluster(self) -> None:
        if self.cluster.manifest_path.exists():
            self.cluster.run_subcommand("restart")
        else:
            schema_path = self.arguments.directory.with_suffix(".toml")
            schema_path.write_text(
                run_command(self.cluster.binary, "bench", "schema") + season_matches.SCHEMA + HISTORY_SCHEMA
            )
            settings = [
                "limits.shutdown_timeout_ms=1",
                f"settings.memory_limit_bytes={MEMORY_LIMIT_BYTES // self.scale}",
                f"settings.replication.state_delta_threshold_bytes={STATE_DELTA_THRESHOLD_BYTES // self.scale}",
            ]
            options = [f"--schema={schema_path}", "--no-proxy", f"--base-port={self.arguments.base_port}"]
            self.cluster.run_subcommand("start", *options, *(f"--set={setting}" for setting in settings))
            self.run_benchmark("preload")
        self.pin_replicas()

    def run_benchmark(self, *options: str) -> str:
        common = [f"--cluster={self.cluster.manifest_path}", f"--keys={KEY_COUNT // self.scale}", "--names=uuid"]
        command = [self.cluster.binary, "bench", *options, *common, "--json", "--convergence-timeout-s=300"]
        return run_command("taskset", "-c", self.cores.generator, *command)

    def run_load(self, rate: int, duration_s: int, *options: str) -> dict[str, object]:
        options = (f"--rate={rate}", f"--duration-s={duration_s}", f"--seed={time.time_ns() // 1000}", *options)
        report = json.loads(self.run_benchmark("run", *options))
        return {
            "refused_count": sum(counts["refused_count"] for counts in report["kinds"].values()),
            "wrong_answer_count": report["wrong_answers"]["count"],
            **{name: report["latencies"].get(name) for name in ("threshold", "sealed")},
        }

    def run_prizes(self) -> object:
        duration_s = KEY_COUNT // self.scale // 3 * 110 // PRIZE_RATE
        mix = "--mix=counter=0,max=0,leaderboard=0,slots=0"
        return self.run_load(PRIZE_RATE, duration_s, mix, "--distribution=uniform", "--query-rate=100", "--retry")

    def run_large_rounds(self) -> object:
        addresses = self.list_addresses()
        shares = [range(index, LARGE_ROUND_COUNT, len(addresses)) for index in range(len(addresses))]
        sizes = [LARGE_ROUND_BYTES] * len(addresses)
        with ProcessPoolExecutor(len(addresses)) as executor:
            list(executor.map(fill_rounds, addresses, shares, sizes, sizes))
        return {"round_count": LARGE_ROUND_COUNT}

    def run_peak(self) -> object:
        return self.run_load(PEAK_RATE // self.scale, self.arguments.peak_s)

    def run_seals(self) -> object:
        writer_address, _, reader_address = self.list_addresses()
        return time_seals(writer_address, reader_address, "duels", "matches")

    def run_redelivery(self) -> object:
        self.cluster.compare_digests()
        digest = self.cluster.compute_digest(self.list_addresses()[0])
        result = season_matches.send_days(self.list_addresses(), range(1, 2), self.scale)
        if any(self.cluster.compute_digest(address) != digest for address in self.list_addresses()):
            sys.exit("the redelivery has changed a digest")
        return result

    def run_digest(self) -> object:
        # A new key makes the replica compute a new digest.
        address = self.list_addresses()[0]
        with open_connection(address) as connection:
            connection.sendall(encode_command(b"MAX", b"best:digest", b"%d" % time.time_ns()))
            if (reply := connection.recv(1000)) != b"+OK\r\n":
                sys.exit(f"an update got {reply!r}")
        started_at = time.monotonic()
        self.cluster.compute_digest(address)
        return {"digest_s": round(time.monotonic() - started_at, 3)}

    def run_restart(self, is_rebuild: bool = False) -> object:
        replica = self.cluster.list_replicas()[0]
        self.cluster.run_subcommand("kill", replica["name"])
        if is_rebuild:
            shutil.rmtree(replica["data_directory"])
        started_at = time.monotonic()
        self.cluster.start_first_replica()
        duration_s, pid = time.monotonic() - started_at, self.cluster.list_replicas()[0]["pid"]
        cpu_ticks = sum(map(int, Path(f"/proc/{pid}/stat").read_text().rpartition(")")[2].split()[11:13]))
        self.pin_replicas()
        self.cluster.compare_digests()
        return {"ready_s": round(duration_s, 2), "cpu_s": cpu_ticks / os.sysconf("SC_CLK_TCK")}

    def run_rebuild(self) -> object:
        return self.run_restart(is_rebuild=True)

    def run_backup(self) -> object:
        command = [self.cluster.binary, "backup", f"--address={self.list_addresses()[0]}", "-"]
        with subprocess.Popen(command, stdout=subprocess.PIPE, stderr=subprocess.DEVNULL) as process:
            assert process.stdout
            byte_count = sum(map(len, iter(functools.partial(process.stdout.read, 1 << 20), b"")))
        if process.returncode != 0:
            sys.exit("the backup has failed")
        return {"backup_bytes": byte_count}

    def run_step(self, step: str) -> object:
        if not step[0].isdigit():
            return getattr(self, f"run_{step}")()
        days = [int(day) for day in step.split("-")]
        return season_matches.send_days(self.list_addresses(), range(days[0], days[-1] + 1), self.scale)


def main() -> None:
    parser = argparse.ArgumentParser(description=__doc__, formatter_class=argparse.RawDescriptionHelpFormatter)
    parser.add_argument("steps", nargs="+")
    parser.add_argument("--directory", type=Path, required=True, help="needs about 400 GB divided by --scale")
    parser.add_argument("--binary", default=DEFAULT_BINARY, help="the latchdb executable")
    parser.add_argument("--base-port", default="7000", help="the first port of a new cluster")
    parser.add_argument("--cores-per-replica", type=int, default=2, help="0 lets all processes share all cores")
    parser.add_argument("--scale", type=int, default=64)
    parser.add_argument("--peak-s", type=int, default=20)
    season = Season(parser.parse_args())
    try:
        season.start_cluster()
        for step in season.arguments.steps:
            season.cluster.measure_step(step, functools.partial(season.run_step, step))
    finally:
        season.cluster.run_subcommand("stop")


if __name__ == "__main__":
    main()
