#!/usr/bin/env python3
"""Times G2 on one machine: from a heal that directly follows the last update, until all digests are equal.

Each scenario has its own cluster, and its fault lasts as long as the load. The defaults take about 4 minutes.

  region    cuts the last region off; both sides get updates
  replica   cuts the last replica off
  restart   kills the last replica, and restarts it with its data
  empty     kills the last replica, and restarts it without its data
  eviction  like region, with every cold key on disk

Options that this script does not know are passed to `latchdb bench run`. It exits with 1 if a heal takes over 10 s.
"""

import argparse
import json
import os
import shutil
import subprocess
import sys
import time
from concurrent.futures import ThreadPoolExecutor
from pathlib import Path

from measure_repair import (
    REGION_NAMES,
    Cluster,
    JsonObject,
    fetch_status,
    is_serving,
    start_cluster,
    sum_counter,
    wait_until,
)
from pinned_cluster import DEFAULT_BINARY, run_command

SCENARIOS = ["region", "replica", "restart", "empty", "eviction"]
LIMIT_S = 10
MIB = 1 << 20


def fetch_digest(cluster: Cluster, replica: JsonObject) -> str:
    status = run_command(cluster.options.binary, "status", "--json", f"--address={replica['resp_address']}")
    return str(json.loads(status).get("digest") or replica["name"])


def measure_convergence(cluster: Cluster) -> float:
    """Returns when the first equal digests were requested. A digest is that of the state at its request."""
    request_time = 0.0

    def are_repaired() -> bool:
        return all(is_serving(replica) and not fetch_status(replica)["is_repairing"] for replica in cluster.replicas)

    def are_digests_equal() -> bool:
        nonlocal request_time
        # A digest scans every key, which would delay the repair.
        wait_until(are_repaired)
        request_time = time.monotonic()
        return len(set(executor.map(lambda replica: fetch_digest(cluster, replica), cluster.replicas))) == 1

    with ThreadPoolExecutor(len(cluster.replicas)) as executor:
        wait_until(are_digests_equal)
    return request_time


def begin_fault(cluster: Cluster, scenario: str) -> None:
    *others, last = cluster.replicas
    if scenario in ("region", "eviction"):
        regions = REGION_NAMES[: cluster.options.regions]
        cluster.run_cluster_command("partition", ",".join(regions[:-1]), regions[-1])
    elif scenario == "replica":
        cluster.run_cluster_command("partition", ",".join(replica["name"] for replica in others), last["name"])
    else:
        cluster.run_cluster_command("kill", last["name"])
    if scenario == "empty":
        shutil.rmtree(last["data_directory"])


def count_received_bytes(replica: JsonObject) -> int:
    return fetch_status(replica)["counters"]["peer_bytes_received"] if is_serving(replica) else 0


def measure_heal(cluster: Cluster, scenario: str) -> float:
    """Prints one row, and returns the seconds from the heal to equal digests."""
    options, last = cluster.options, cluster.replicas[-1]
    if scenario == "restart":
        # The preloaded keys are then in its checkpoint, which a process writes once it has caught up.
        cluster.run_cluster_command("restart", last["name"])
        wait_until(lambda: fetch_status(last)["counters"]["checkpoints"] > 0)
    manifest_path = options.directory / "loaded.json"
    loaded = cluster.replicas if scenario in ("region", "eviction") else cluster.replicas[:-1]
    manifest_path.write_text(json.dumps({"replicas": loaded}))
    command = [options.binary, "bench", "run", f"--cluster={manifest_path}", f"--keys={options.keys}", "--warmup-s=1"]
    command += [f"--rate={options.rate}", f"--duration-s={options.fault_s}", "--feed-consumers=0"]
    preloaded_count = fetch_status(loaded[0])["counters"]["acknowledged_updates"]
    with (
        (options.directory / "bench.txt").open("w") as report,
        subprocess.Popen(
            [*command, *cluster.bench_arguments], stdout=report, stderr=subprocess.PIPE, text=True
        ) as load,
        ThreadPoolExecutor() as executor,
    ):
        wait_until(lambda: fetch_status(loaded[0])["counters"]["acknowledged_updates"] > preloaded_count + 1000)
        begin_fault(cluster, scenario)
        update_count = -sum_counter(loaded, "acknowledged_updates")
        if "the load has ended\n" not in (load.stderr or []):
            sys.exit(f"the benchmark failed before the heal: see {report.name}")
        initial_bytes, heal_time = count_received_bytes(last), time.monotonic()
        action = ["restart", last["name"]] if scenario in ("restart", "empty") else ["heal"]
        heal = executor.submit(cluster.run_cluster_command, *action)
        seconds = measure_convergence(cluster) - heal_time
        heal.result()
        update_count += sum_counter(loaded, "acknowledged_updates")
        received_mib = (count_received_bytes(last) - initial_bytes) / MIB
        errors = load.communicate()[1]
    if load.returncode != 0:
        sys.exit(f"the benchmark failed: {errors}")
    counters = fetch_status(last)["counters"]
    columns = [
        f"{update_count / 1e6:.1f}",
        f"{seconds:.1f}",
        f"{received_mib:.0f}",
        f"{received_mib / seconds:.0f}",
        counters["state_deltas"],
    ]
    print(f"| {scenario} |", *(f"{column} |" for column in columns), f"{os.getloadavg()[0]:.0f} |", flush=True)
    return seconds


def main() -> int:
    parser = argparse.ArgumentParser(description=__doc__, formatter_class=argparse.RawDescriptionHelpFormatter)
    parser.add_argument("--scenario", action="append", choices=SCENARIOS, help="repeatable; the default is all")
    parser.add_argument("--directory", type=Path, required=True, help="is created, and keeps the logs")
    parser.add_argument("--binary", default=DEFAULT_BINARY)
    parser.add_argument("--regions", type=int, default=2, choices=range(2, len(REGION_NAMES) + 1))
    parser.add_argument("--replicas-per-region", type=int, default=3)
    parser.add_argument("--cores-per-replica", type=int, default=len(os.sched_getaffinity(0)))
    parser.add_argument("--base-port", type=int, help="the default is free ports")
    parser.add_argument("--keys", type=int, default=3_000_000)
    parser.add_argument("--rate", type=int, default=800_000)
    parser.add_argument("--fault-s", type=int, default=25)
    parser.add_argument("--set", action="append", default=[], metavar="TABLE.KEY=VALUE")
    options, bench_arguments = parser.parse_known_args()
    options.directory.mkdir()
    print("| Scenario | Million updates | Seconds | MiB at the last replica | MiB/s | State deltas | Load average |")
    print("|---|---|---|---|---|---|---|", flush=True)
    durations = []
    for scenario in options.scenario or SCENARIOS:
        settings = ["settings.eviction_threshold_bytes=0"] if scenario == "eviction" else []
        overrides = {"directory": options.directory / scenario, "set": settings + options.set}
        with start_cluster(argparse.Namespace(**vars(options) | overrides), bench_arguments) as cluster:
            durations.append(measure_heal(cluster, scenario))
    return int(max(durations) > LIMIT_S)


if __name__ == "__main__":
    sys.exit(main())
