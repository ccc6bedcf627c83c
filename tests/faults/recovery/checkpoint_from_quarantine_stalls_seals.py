"""The runbook's recovery from quarantine brings the data back, reports the loss of later updates, and resumes seals.

Steps: count 100 wins, write until the logs are truncated, and kill all replicas. During the next start, reads of
`checkpoint` beyond its first page fail with EIO, so each replica quarantines it. Try to count one more event. Then follow
docs/runbook.md#several-damaged-disks: stop the replicas, give each a new `data/` with its checkpoint, and start them.
Send the later event again, and run `replica accept-loss` if a new round does not become final.
With CONTROL=1, no read fails.
Promises: G1, G17, and the recovery in docs/runbook.md#several-damaged-disks.
Expected: the 100 wins return, a new round becomes final, and the later event counts or an alarm reports its loss.
After the replay, every replica counts that event once.

Tags: double
"""

import os
import shutil
import subprocess

from fault_steps import IS_CONTROL, get_data_directory, list_alarms, wait_until_serving
from harness import EU_NAMES, Cluster, Verdict, build_tallies, require_equal, run_checks, wait_until

SETTINGS = ("--set", "settings.log_segment_bytes=65536", "--set", "settings.checkpoint_interval_ms=500")
SHIM_SOURCE = r"""
#define _GNU_SOURCE
#include <errno.h>
#include <stdio.h>
#include <string.h>
#include <sys/syscall.h>
#include <unistd.h>

ssize_t pread64(int descriptor, void *buffer, size_t size, off64_t offset) {
    char link[64], path[4096] = {0};
    snprintf(link, sizeof link, "/proc/self/fd/%d", descriptor);
    if (offset + size > 4096 && readlink(link, path, sizeof path - 1) > 0 && strstr(path, "/data/checkpoint")) {
        errno = EIO;
        return -1;
    }
    return syscall(SYS_pread64, descriptor, buffer, size, offset);
}
"""


def write_filler(cluster: Cluster, prefix: str, request_count: int) -> None:
    for request in range(request_count):
        fills = [("FILL", f"rounds:{prefix}-{request}-{index}", 0, os.urandom(500).hex()) for index in range(100)]
        cluster.write_updates(EU_NAMES[request % 3], *fills)


def start_with_read_errors(cluster: Cluster) -> None:
    library_path, source_path = cluster.directory / "read_fault.so", cluster.write_file("shim.c", SHIM_SOURCE)
    subprocess.run(["cc", "-shared", "-fPIC", "-o", library_path, source_path], check=True)
    if not IS_CONTROL:
        cluster.environment["LD_PRELOAD"] = str(library_path)
    cluster.start_replicas(*EU_NAMES)
    cluster.environment.pop("LD_PRELOAD", None)
    require_equal(wait_until_serving(cluster, EU_NAMES), True, "the start with read errors")


def is_new_round_final(cluster: Cluster) -> bool:
    cluster.execute_command("eu-1", "FILL", "rounds:new", 0, "ada")
    return cluster.execute_command("eu-1", "FINAL", "rounds:new") == ["ada"]


def check_recovery(cluster: Cluster) -> Verdict:
    cluster.start_regions("eu", "--no-proxy", *SETTINGS)
    write_filler(cluster, "a", 3)
    cluster.write_updates("eu-1", *build_tallies("wins:ada", 100))
    write_filler(cluster, "b", 30)
    is_truncated = wait_until(lambda: all(cluster.get_status(name)["log_bytes"] < 400_000 for name in EU_NAMES), 30)
    require_equal(is_truncated, True, "truncation of the logs")
    cluster.kill_replicas(*EU_NAMES)
    start_with_read_errors(cluster)
    # The region accepts this update only if a log still has the start of its history.
    wait_until(lambda: cluster.execute_command("eu-1", "TALLY", "wins:bob", "match-1") == "OK", 10)

    cluster.kill_replicas(*EU_NAMES)
    for name in EU_NAMES:
        directory = get_data_directory(cluster, name)
        for path in list(directory.glob("quarantine.*.checkpoint")):
            old_directory = directory.rename(directory.with_name("data.old"))
            directory.mkdir()
            shutil.copy(old_directory / path.name, directory / "checkpoint")
    cluster.start_replicas(*EU_NAMES)
    has_wins, wins_summary = cluster.check_replies(EU_NAMES, ("PROGRESS", "wins:ada"), 100)
    is_final, output = wait_until(lambda: is_new_round_final(cluster), 15), "not run"
    alarms = list_alarms(cluster, EU_NAMES)
    total = cluster.execute_command("eu-1", "PROGRESS", "wins:bob")
    is_replayed = wait_until(lambda: cluster.execute_command("eu-1", "TALLY", "wins:bob", "match-1") == "OK", 15)
    if not is_final:
        _, output = cluster.try_latchdb("replica", "accept-loss", "--yes", "--timeout-seconds", 5, at="eu-1")
        is_final = wait_until(lambda: is_new_round_final(cluster), 15)
    has_event, event_summary = cluster.check_replies(EU_NAMES, ("PROGRESS", "wins:bob"), 1)
    summary = (
        f"{wins_summary}; a new round is final: {is_final}, expected True; FILL replies "
        f"{cluster.execute_command('eu-1', 'FILL', 'rounds:new', 0, 'ada')}; wins:bob is {total} with the alarms "
        f"{alarms}, expected 1 or an alarm; accept-loss: {output.splitlines()[-1]}; "
        f"the replay is acknowledged: {is_replayed}, expected True; {event_summary}"
    )
    is_recovered = has_wins and is_final and is_replayed and has_event
    return Verdict(is_recovered and (total == 1 or "accept-loss" in str(alarms)), summary)


run_checks(check_recovery)
