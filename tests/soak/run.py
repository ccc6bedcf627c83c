"""Runs each fault scenario on local processes under load, and checks what its clients have recorded."""

import argparse
import json
import os
import random
import re
import shutil
import subprocess
import sys
import threading
import time
import traceback
from concurrent.futures import ThreadPoolExecutor
from dataclasses import replace
from itertools import takewhile
from pathlib import Path

import redis
import season_clients
from local_cluster import CommandFailedError, LocalCluster, read_output
from scenarios import LAST_CUT_SECONDS, SCENARIOS, Scenario, begin_last_cut
from stock_clients import SCHEMA, StockSession, count_replies, read_converged_totals

RUN_SECONDS = 45
WARMUP_SECONDS = 4
# Between the faults of a scenario and the last cut, so that the clients also see a cluster that is whole.
MIN_HEALED_SECONDS = 10
STOCK_SESSION_COUNT = 12
# What each tool prints to standard error at the end of its duration.
END_LINES = {"recorder": "waiting for the end of standard input\n", "load": "the load has ended\n"}


def read_tool_output(process: subprocess.Popen[str], end_line: str, end_event: threading.Event) -> str:
    """Sets `end_event` once `process` has printed `end_line` or has failed, and then waits for it."""
    errors = "".join(takewhile(lambda line: line != end_line, process.stderr or []))
    end_event.set()
    try:
        return read_output(process)
    except CommandFailedError as error:
        raise CommandFailedError(f"{error}{errors}") from error


def record_scenario(cluster: LocalCluster, scenario: Scenario, seed: int, base_port: int | None) -> list[str]:
    """Prints the size of each record, and returns the violations."""
    schema = cluster.run_latchdb("bench", "schema") + SCHEMA + season_clients.build_schema() * scenario.has_seasons
    schema_path = cluster.write_file("schema.toml", schema)
    options = ["--schema", schema_path, "--round-trip-ms=60", "--loss-percent=0.1"]
    options += [f"--base-port={base_port}"] if base_port else []
    settings = [f"--set={setting}" for setting in scenario.settings]
    cluster.start_regions(scenario.regions, scenario.replica_count, *options, *settings)
    survivors = {name: replica for name, replica in cluster.replicas.items() if name not in scenario.removed_names}
    addresses = ",".join(replica["resp_address"] for replica in survivors.values())
    cluster.write_file("survivors.json", json.dumps({"replicas": list(survivors.values())}))
    cluster.run_latchdb("bench", "preload", "--cluster=survivors.json", "--keys=60000")
    commands = {
        "recorder": f"check record --addresses={addresses} --output=history.jsonl --duration-seconds={RUN_SECONDS} --wait-for-stdin",
        "load": f"bench run --json --cluster=survivors.json --keys=60000 --duration-s={RUN_SECONDS + LAST_CUT_SECONDS}",
    }
    regions, stop_event = scenario.regions.split(","), threading.Event()
    sessions = [
        StockSession(cluster, regions[index % len(regions)], seed * STOCK_SESSION_COUNT + index)
        for index in range(STOCK_SESSION_COUNT)
    ]
    seasons = season_clients.SeasonRecord(cluster, regions, seed)
    season_tasks = seasons.list_tasks(stop_event) * scenario.has_seasons
    with ThreadPoolExecutor(STOCK_SESSION_COUNT + len(commands) + len(season_tasks)) as executor:
        deadline = time.monotonic() + RUN_SECONDS
        read_descriptor, write_descriptor = os.pipe()
        processes = {
            name: cluster.start_latchdb(*line.split(), f"--seed={seed}", stdin=read_descriptor)
            for name, line in commands.items()
        }
        os.close(read_descriptor)
        end_events = {name: threading.Event() for name in processes}
        tools = {
            name: executor.submit(read_tool_output, process, END_LINES[name], end_events[name])
            for name, process in processes.items()
        }
        workloads = [executor.submit(session.run_workload, stop_event) for session in sessions]
        season_results = [executor.submit(task) for task in season_tasks]
        try:
            time.sleep(WARMUP_SECONDS)
            scenario.inject_faults(cluster, random.Random(seed))
            cluster.replicas = survivors
            time.sleep(max(MIN_HEALED_SECONDS, deadline - time.monotonic()))
            begin_last_cut(cluster)
            # The recorder times G2 from its own last update. That must directly follow the heal, and every other update.
            for event in end_events.values():
                event.wait()
            cluster.run_action("heal")
        finally:
            stop_event.set()
            os.close(write_descriptor)
    violations = [f"{name}: {tool.exception()}" for name, tool in tools.items() if tool.exception()]
    for name, tool in tools.items():
        cluster.write_file(f"{name}.txt", str(tool.exception() or tool.result()))
    records = [record for workload in workloads for record in workload.result()]
    print(" ", *re.findall(r"longest convergence time.*", (cluster.output_directory / "recorder.txt").read_text()))
    read_converged_totals(cluster, records)
    with (cluster.output_directory / "history.jsonl").open("rb") as history:
        print(f"  recorder: {sum(1 for _ in history) - 1} events\n  redis-py: {dict(count_replies(records))}")
    if not any(record.reads and record.list_acknowledged_indexes() for record in records):
        violations.append("redis-py has no acknowledged increment with a read")
    if scenario.has_seasons:
        violations += [f"seasons: {result.exception()}" for result in season_results if result.exception()]
        print(f"  seasons: {dict(seasons.count_replies())}")
        violations += seasons.list_violations()
    return violations + [f"{violation}: {record}" for record in records for violation in record.list_violations()]


def main() -> int:
    parser = argparse.ArgumentParser(description=__doc__)
    parser.add_argument("--scenario", action="append", choices=SCENARIOS, help="repeatable; the default is all")
    parser.add_argument("--binary", type=Path, default=Path("target/release/latchdb"))
    parser.add_argument("--output-directory", type=Path, required=True, help="keeps the files of failed runs")
    parser.add_argument("--base-port", type=int, help="the default is free ports")
    parser.add_argument("--seed", type=int, default=1)
    parser.add_argument("--set", action="append", default=[], metavar="KEY=VALUE", help="repeatable; for every replica")
    arguments = parser.parse_args()
    exit_code = 0
    for name in arguments.scenario or SCENARIOS:
        print(f"{name}, seed {arguments.seed}")
        output_directory = arguments.output_directory.resolve() / f"{name}-{arguments.seed}"
        cluster = LocalCluster(arguments.binary.resolve(), output_directory)
        scenario = replace(SCENARIOS[name], settings=(*SCENARIOS[name].settings, *arguments.set))
        try:
            violations = record_scenario(cluster, scenario, arguments.seed, arguments.base_port)
        except (AssertionError, CommandFailedError, OSError, redis.RedisError):
            violations = [traceback.format_exc()]
        finally:
            cluster.run_action("stop")
        print(f"  {len(violations)} violations", *(text[:2000] for text in violations[:5]), sep="\n  ", flush=True)
        if violations:
            exit_code = 1
        else:
            shutil.rmtree(cluster.directory)
    return exit_code


if __name__ == "__main__":
    sys.exit(main())
