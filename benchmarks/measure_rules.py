#!/usr/bin/env python3
"""Measures a rule that turns results into wins, on three replicas with cores of their own.

An open-loop generator fills one result for each match. Meanwhile, probes report a result at one replica, and wait at
another for its outcome and for the win. At the end, the script seals the results, times the seal of the wins, and
checks that their totals add up.
"""

import argparse
import json
import os
import subprocess
import sys
import tempfile
import time
from pathlib import Path

from emulated_network import compile_native
from pinned_cluster import DEFAULT_BINARY, assign_cores, read_thread_cpu_ns, run_command, start_cluster

sys.path.insert(0, str(Path(__file__).resolve().parent.parent / "tests/faults"))
from lib.resp import Connection

SCHEMA = """
[keyspaces.results]
type = "slots(1)"

[keyspaces.results.triggers.count_result]
outcome = "decided"
updates = [{ key = "season_wins:{value.winner}", event_id = "{name}/{index}" }]

[keyspaces.season_wins]
type = "tally"
derived = true
progress_cap = 1_000_000
triggers.season_prize = { at_least = 100, groups = ["payer"] }
"""
PROBE_INTERVAL_S = 0.01


def open_session(address: str) -> Connection:
    connection = Connection(address)
    connection.execute_command("SESSION", "NEW")
    return connection


def run_probes(addresses: list[str], generator: subprocess.Popen[str]) -> dict[str, list[float]]:
    """Returns milliseconds by phase. The reader asks for the win only once it has the outcome."""
    connections = [open_session(address) for address in addresses]
    samples: dict[str, list[float]] = {"commit": [], "seal": [], "win after seal": []}
    while generator.poll() is None:
        index = len(samples["seal"])
        writer, reader = connections[index % len(connections)], connections[(index + 1) % len(connections)]
        steps = [
            (writer, ("FILL", f"results:probe{index}", 0, json.dumps({"winner": f"probe{index}"})), "OK"),
            (reader, ("FINAL", f"results:probe{index}", "WAIT", 30000), [json.dumps({"winner": f"probe{index}"})]),
            (reader, ("ATLEAST", f"season_wins:probe{index}", 1, "WAIT", 30000), 1),
        ]
        for durations, (connection, command, expected) in zip(samples.values(), steps, strict=True):
            started_at = time.monotonic()
            if (reply := connection.execute_command(*command)) != expected:
                sys.exit(f"{command} replies {reply}: expected {expected}")
            durations.append((time.monotonic() - started_at) * 1000)
        time.sleep(PROBE_INTERVAL_S)
    return samples


def seal_season(binary: str, address: str, player_count: int) -> int:
    """Returns the sum of the final totals."""
    run_command(binary, "schema", "seal", "results", "--yes", "--address", address)
    connection, started_at = open_session(address), time.monotonic()
    connection.execute_command("FINAL", "season_wins:p0", "WAIT", 50000)
    print(f"the wins are final {time.monotonic() - started_at:.2f} s after the seal of the results")
    return sum(connection.execute_pipeline([("FINAL", f"season_wins:p{index}") for index in range(player_count)]))


def main() -> None:
    parser = argparse.ArgumentParser(description=__doc__, formatter_class=argparse.RawDescriptionHelpFormatter)
    parser.add_argument("--binary", default=DEFAULT_BINARY)
    parser.add_argument("--base-port", type=int, default=7000)
    parser.add_argument("--cores-per-replica", type=int, default=2)
    parser.add_argument("--rate", type=int, default=100_000, help="results a second")
    parser.add_argument("--duration-s", type=int, default=30)
    parser.add_argument("--player-count", type=int, default=100_000)
    options = parser.parse_args()
    cores, result_count = assign_cores(options.cores_per_replica), options.rate * options.duration_s
    with (
        tempfile.TemporaryDirectory() as name,
        start_cluster(options.binary, Path(name), cores, ["--base-port", str(options.base_port)]) as manifest_path,
    ):
        replicas = json.loads(manifest_path.read_text())["replicas"]
        addresses = [replica["resp_address"] for replica in replicas]
        (Path(name) / "rules.toml").write_text(SCHEMA)
        run_command(options.binary, "schema", "apply", f"{name}/rules.toml", "--address", addresses[0])
        template = f"""FILL results:m%d1 0 '{{"winner":"p%r{options.player_count}","round":"r%d64","match":%m64}}'"""
        counts = map(str, [6, options.rate, result_count, 20_000])
        command = ["taskset", "-c", cores.generator, str(compile_native("resp_load", Path(name))), ",".join(addresses)]
        start_cpu = [read_thread_cpu_ns(replica["pid"]) for replica in replicas]
        with subprocess.Popen([*command, *counts, template], stdout=subprocess.PIPE, text=True) as generator:
            run_command("taskset", "--cpu-list", "--pid", cores.generator, str(os.getpid()))
            samples = run_probes(addresses, generator)
            print(f"results: {generator.communicate()[0].strip()}")
        for replica, start in zip(replicas, start_cpu, strict=True):
            used = read_thread_cpu_ns(replica["pid"]) - start
            total, engine = (count / 1e9 / options.duration_s for count in (used.total(), used["engine"]))
            print(f"{replica['name']}: {total:.2f} cores, of which the engine has {engine:.2f}")
        for phase, durations in samples.items():
            median, tail, worst = (sorted(durations)[int(share * (len(durations) - 1))] for share in (0.5, 0.99, 1))
            print(f"{phase}: p50/p99/max {median:.1f}/{tail:.1f}/{worst:.1f} ms in {len(durations)} probes")
        if (win_count := seal_season(options.binary, addresses[0], options.player_count)) != result_count:
            sys.exit(f"the players have {win_count} wins: expected {result_count}")
        print(f"the players have all {win_count} wins")


if __name__ == "__main__":
    main()
