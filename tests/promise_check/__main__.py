"""Records what clients send to and receive from a latchdb cluster under faults, and checks it against the promises.

The exit status is 1 if there is a violation. The last line of the output is the number of violations.
"""

import argparse
import asyncio
import logging
import shutil
import signal
import sys
from pathlib import Path

from checker import Checker
from cluster import Topology
from outages import DOUBLE_SHAPES, SINGLE_SHAPES
from overload import count_refusal_reasons
from plant import count_undetected_violations
from recorder import Event, load_history, save_history
from run import Options, Run, StallError

PRINTED_VIOLATIONS_PER_RULE = 3
SETTING_PRESETS = {
    "small": (
        "settings.checkpoint_interval_ms=500",
        "settings.log_segment_bytes=262144",
        "settings.replication.cache_bytes_per_region=65536",
        "settings.replication.state_delta_threshold_bytes=65536",
        "settings.replication.log_limit_bytes=8388608",
    ),
    "tiny": (
        "settings.checkpoint_interval_ms=200",
        "settings.log_segment_bytes=65536",
        "settings.replication.cache_bytes_per_region=4096",
        "settings.replication.state_delta_threshold_bytes=8192",
        "settings.replication.inbox_bytes=262144",
        "settings.replication.log_limit_bytes=2097152",
    ),
    "queues": (
        "settings.update_queue_bytes=1048576",
        "settings.overload_queue_timeout_ms=5",
        "settings.replication.log_limit_bytes=268435456",
    ),
    "memory": ("settings.memory_limit_bytes=25165824",),
    "cold": ("settings.eviction_threshold_bytes=1",),
    "forget": ("settings.replication.retained_stream_count=2",),
}


def split_names(text: str) -> tuple[str, ...]:
    return tuple(filter(None, text.split(",")))


def split_numbers(text: str) -> tuple[int, ...]:
    return tuple(map(int, text.split(",")))


def parse_arguments() -> argparse.Namespace:
    parser = argparse.ArgumentParser(prog="promise_check", description=__doc__)
    parser.add_argument("action", choices=["run", "check", "plant"])
    parser.add_argument("directory", type=Path, help="the directory of the history and the logs; `run` creates it")
    parser.add_argument("--binary", type=Path, default=Path("target/release/latchdb"))
    parser.add_argument("--base-port", type=int, default=15000, help="the first of up to 200 loopback ports")
    parser.add_argument("--seed", type=int, default=1)
    parser.add_argument("--duration-s", type=float, default=60, help="no period of faults starts after this time")
    parser.add_argument("--regions", type=split_names, default="eu,us", help="must include eu")
    parser.add_argument("--replicas-per-region", type=int, default=3)
    parser.add_argument("--spanning", choices=["mixed", "all"], help="the keyspaces that survive a region")
    parser.add_argument("--shards", type=split_numbers, default="1", help="each further number follows a restore")
    parser.add_argument("--outage-shapes", type=split_names, default=SINGLE_SHAPES + DOUBLE_SHAPES)
    parser.add_argument("--faults", type=split_names, default="kill,terminate,pause,disk,partition,links")
    parser.add_argument("--fault-interval-s", type=float, default=2.5, help="the mean pause of each fault injector")
    parser.add_argument(
        "--operations", type=split_names, default="schema,export", help="also: members, regions, upgrade, flood, memory"
    )
    parser.add_argument("--presets", type=split_names, default="", help=", ".join(SETTING_PRESETS))
    parser.add_argument("--set", action="append", default=[], help="as for `latchdb cluster start`")
    parser.add_argument("--bulk-updates-per-second", type=int, default=0)
    parser.add_argument("--bulk-key-count", type=int, default=3000)
    parser.add_argument("--restore", action="store_true", help="continues in a restored cluster after some periods")
    parser.add_argument("--interfaces", type=split_names, default="resp,http,python", help="also: rust")
    parser.add_argument("--tls", action="store_true", help="uses TLS and access tokens")
    parser.add_argument("--old-binary", type=Path, help="an earlier release, which every second replica runs")
    parser.add_argument("--round-trip-ms", type=int, default=20, help="between regions")
    parser.add_argument("--client-count", type=int, default=96)
    parser.add_argument("--think-time-s", type=float, default=0.04)
    arguments = parser.parse_args()
    if unknown_shapes := set(arguments.outage_shapes) - {*SINGLE_SHAPES, *DOUBLE_SHAPES}:
        parser.error(f"--outage-shapes has {sorted(unknown_shapes)}: expected {SINGLE_SHAPES + DOUBLE_SHAPES}")
    if "destroy" in arguments.faults and (arguments.spanning != "all" or len(arguments.regions) < 4):
        parser.error("the fault `destroy` needs `--spanning all` and at least 4 regions")
    if max(arguments.shards) > 1 and arguments.old_binary:
        parser.error("--shards excludes --old-binary, since no earlier release has shards")
    return arguments


async def record_history(arguments: argparse.Namespace) -> list[Event]:
    settings = (*(setting for name in arguments.presets for setting in SETTING_PRESETS[name]), *arguments.set)
    options = Options(
        Topology(
            arguments.regions,
            arguments.replicas_per_region,
            settings,
            arguments.tls,
            arguments.old_binary,
            arguments.round_trip_ms,
            arguments.spanning,
            arguments.shards,
        ),
        arguments.faults,
        arguments.operations,
        arguments.bulk_updates_per_second,
        arguments.think_time_s,
        arguments.duration_s,
        arguments.fault_interval_s,
        arguments.seed,
        arguments.bulk_key_count,
        arguments.restore,
        arguments.interfaces,
        arguments.client_count,
        arguments.outage_shapes,
    )
    run = Run(arguments.binary.resolve(), arguments.directory.resolve(), arguments.base_port, options)
    if task := asyncio.current_task():
        asyncio.get_running_loop().add_signal_handler(signal.SIGTERM, task.cancel)
    try:
        if {"sync", "clock", "drift"} & set(arguments.faults):
            run.cluster.enable_fault_shim()
        await run.start_cluster()
        await run.run_periods()
        await run.read_terminal_state()
    except StallError:
        pass
    finally:
        run.cluster.stop_cluster()
        save_history(run.recorder.events, arguments.directory / "history.jsonl")
        await run.close_clients()
    return run.recorder.events


def run_program() -> int:
    arguments = parse_arguments()
    logging.getLogger("asyncio").setLevel(logging.ERROR)  # It warns of each write to a killed replica.
    if arguments.action == "run":
        arguments.directory.mkdir(parents=True)
        asyncio.run(record_history(arguments))
        for path in arguments.directory.glob("*/disk_copies"):
            shutil.rmtree(path)
    events = load_history(arguments.directory / "history.jsonl")
    if arguments.action == "plant":
        undetected_count = count_undetected_violations(events)
        print(f"undetected planted violations: {undetected_count}")
        return int(undetected_count > 0)
    checker = Checker(events)
    checker.check_history()
    checker.counts += count_refusal_reasons(events)
    print("counts:", " ".join(f"{name}={count}" for name, count in sorted(checker.counts.items())))
    for name in ("equal_digests_s", "recovered_s", "state_deltas", "cold_key_count", "cold_loads"):
        print(f"{name}: {[event[name] for event in events if event['type'] == 'convergence']}")
    if latencies := [event["max_s"] for event in events if event["type"] == "seal_latency"]:
        print(f"seal_latency_s: {latencies}")
    if checker.probe_durations:
        print(f"longest_outage_probe_s: {dict(checker.probe_durations)}")
    for rule, descriptions in checker.violations.items():
        print(f"VIOLATION {rule}: {len(descriptions)}")
        for description in descriptions[:PRINTED_VIOLATIONS_PER_RULE]:
            print(f"  {description[:700]}")
    print(f"violations: {sum(map(len, checker.violations.values()))}")
    if not checker.violations:
        for path in arguments.directory.glob("*/deployment"):
            shutil.rmtree(path)
    return int(bool(checker.violations))


if __name__ == "__main__":
    sys.exit(run_program())
