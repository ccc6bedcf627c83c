"""`schema rotate` on a machine whose clock is ahead deletes no keyspace that is in use.

Steps: rotate daily keyspaces with a grace period of one day, and acknowledge an update of today. Run the command again
while its wall clock is one, two and three days ahead, so that it finds no gap. CONTROL=1 leaves the clock right.
Promise: G13 (clock skew or jumps change no answer).
Expected: today's update is still readable.

Tags: loss
"""

import os
import re
import subprocess

from harness import BINARY, Cluster, Verdict, run_checks

IS_CONTROL = os.environ.get("CONTROL") == "1"
LIBRARY_SOURCE = r"""
#define _GNU_SOURCE
#include <stdlib.h>
#include <sys/syscall.h>
#include <time.h>
#include <unistd.h>

int clock_gettime(clockid_t clock, struct timespec *time) {
    int result = syscall(SYS_clock_gettime, clock, time);
    if (clock == CLOCK_REALTIME) time->tv_sec += 86400 * atoi(getenv("SKEW_DAYS"));
    return result;
}
"""


def check_rotation(cluster: Cluster) -> Verdict:
    source_path, library_path = cluster.write_file("clock.c", LIBRARY_SOURCE), cluster.directory / "clock.so"
    subprocess.run(["cc", "-O2", "-shared", "-fPIC", "-o", library_path, source_path], check=True)
    cluster.start_regions("eu", schema='keyspaces.wins.type = "tally"')
    template_path = cluster.write_file("quests.toml", '[keyspaces."quests_{period}"]\ntype = "tally"')
    options = ["--period=day", "--grace-hours=24", f"--address={cluster.get_address('eu-1')}"]

    def rotate_keyspaces(skew_days: int) -> None:
        environment = os.environ | {"LD_PRELOAD": str(library_path), "SKEW_DAYS": str(0 if IS_CONTROL else skew_days)}
        command = [BINARY, "schema", "rotate", template_path, *options]
        subprocess.run(command, env=environment, stdout=subprocess.DEVNULL, check=True)

    rotate_keyspaces(0)
    key = min(re.findall(r"quests_[\d-]+", cluster.run_latchdb("schema", "show", at="eu-1"))) + ":ada"
    cluster.write_updates("eu-1", ("TALLY", key, "match-1"))
    for skew_days in (1, 2, 3):
        rotate_keyspaces(skew_days)
    reply = cluster.execute_command("eu-1", "ATLEAST", key, 1)
    return Verdict(reply == 1, f"expected 1 for {key}, got {reply}")


run_checks(check_rotation)
