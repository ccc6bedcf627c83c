"""`latchdb cluster start --shards` returns only once each replica has reached the other shards, however late that is.

Steps: reset every connection between shards during the first 3 s of its dialer, as happens briefly if its acceptor starts later.
Start two shards, and at once send a key of each to each replica. CONTROL=1 resets no connection.
Promises: H1, O34.
Expected: every reply is `OK` or `MOVED`.

Tags: promise
"""

import subprocess

from fault_steps import IS_CONTROL
from harness import Cluster, Verdict, run_checks
from resp import Error
from sharded_cluster import SHARD_SCHEMA

UPDATES = [("TALLY", f"wins:{{{tag}}}", "match-1") for tag in "ab"]
SHIM_SOURCE = r"""
#define _GNU_SOURCE
#include <errno.h>
#include <string.h>
#include <sys/syscall.h>
#include <time.h>
#include <unistd.h>

static const char PREAMBLE[] = "SHRD\x01\x00";
static time_t start_time;

__attribute__((constructor)) static void record_start_time(void) { start_time = time(NULL); }

ssize_t send(int descriptor, const void *buffer, size_t size, int flags) {
    if (size >= sizeof PREAMBLE && !memcmp(buffer, PREAMBLE, sizeof PREAMBLE - 1) && time(NULL) <= start_time + 3) {
        errno = ECONNRESET;
        return -1;
    }
    return syscall(SYS_sendto, descriptor, buffer, size, flags, NULL, 0);
}
"""


def check_redirects(cluster: Cluster) -> Verdict:
    library_path, source_path = cluster.directory / "shim.so", cluster.write_file("shim.c", SHIM_SOURCE)
    subprocess.run(["cc", "-shared", "-fPIC", "-o", library_path, source_path], check=True)
    if not IS_CONTROL:
        cluster.environment["LD_PRELOAD"] = str(library_path)
    cluster.start_regions("eu", "--shards", 2, schema=SHARD_SCHEMA)
    replies = [reply for name in cluster.replicas for reply in cluster.open_session(name).execute_pipeline(UPDATES)]
    errors = [reply for reply in replies if reply not in ("OK", Error("MOVED"))]
    return Verdict(not errors, f"{len(errors)} of {len(replies)} replies are errors: {errors[:1]}")


run_checks(check_redirects)
