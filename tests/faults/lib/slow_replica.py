"""Measures the backlog of a throttled replica while its peers take leaderboard updates."""

import json
import os
import signal
import threading
import time
from collections.abc import Callable
from concurrent.futures import ThreadPoolExecutor

from convergence import IS_CONTROL, build_options
from harness import Cluster, Verdict

RATE, LOAD_SECONDS, MAX_BACKLOG_COUNT = 500_000, 20, 3_000_000
INBOX_BYTES = 64 << 20
RUN_SECONDS, PAUSE_SECONDS = 0.002, 0.078


def throttle_process(process_id: int, stop_event: threading.Event) -> None:
    while not IS_CONTROL and not stop_event.wait(RUN_SECONDS):
        os.kill(process_id, signal.SIGSTOP)
        time.sleep(PAUSE_SECONDS)
        os.kill(process_id, signal.SIGCONT)


def count_backlog(cluster: Cluster) -> int:
    return cluster.get_counter("eu-1", "applied_updates") - cluster.get_counter("eu-3", "applied_updates")


def measure_max_backlog(
    cluster: Cluster,
    is_urgent: bool,
    load_seconds: int = LOAD_SECONDS,
    observe_backlog: Callable[[int], None] = lambda _: None,
) -> int:
    """Calls `observe_backlog` with each sample, while eu-3 is throttled."""
    options = build_options({"replication.inbox_bytes": INBOX_BYTES})
    schema = cluster.run_latchdb("bench", "schema")
    if is_urgent:
        schema = schema.replace("[keyspaces.board]", "[keyspaces.board]\nsealable = true")
    cluster.start_regions("eu", "--no-proxy", *options, schema=schema)
    cluster.write_file("fast.json", json.dumps({"replicas": [cluster.replicas[name] for name in ("eu-1", "eu-2")]}))
    command = (
        f"bench run --cluster=fast.json --keys=30000000 --distribution=uniform --rate={RATE} --query-rate=0 --warmup-s=0 "
        f"--duration-s={load_seconds} --mix=tally=0,counter=0,max=0,leaderboard=1,slots=0 --probe-rate=1 --feed-consumers=0"
    )
    stop_event, backlog_counts = threading.Event(), []
    with ThreadPoolExecutor() as executor:
        throttle = executor.submit(throttle_process, cluster.replicas["eu-3"]["pid"], stop_event)
        load = executor.submit(cluster.run_latchdb, *command.split())
        try:
            deadline = time.monotonic() + load_seconds
            while time.monotonic() < deadline:
                time.sleep(0.5)
                backlog_counts.append(count_backlog(cluster))
                observe_backlog(backlog_counts[-1])
        finally:
            stop_event.set()
        throttle.result()
        load.result()
    return max(backlog_counts)


def check_backlog(cluster: Cluster) -> Verdict:
    backlog_count = measure_max_backlog(cluster, is_urgent=False)
    summary = (
        f"eu-3 lacked up to {backlog_count} updates, expected fewer than {MAX_BACKLOG_COUNT}; "
        f"eu-1 applied {cluster.get_counter('eu-1', 'applied_updates')} and refused {cluster.get_counter('eu-1', 'refused_updates')}"
    )
    return Verdict(backlog_count < MAX_BACKLOG_COUNT, summary)
