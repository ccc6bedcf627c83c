"""A replica whose file system has become read-only still answers queries of cold keys.

Steps: run eu-1 with an open-file limit of 4,096, and fill rounds in 100 keyspaces until it has 100 cold files. Its data
directory then becomes read-only, as with `errors=remount-ro`: each `open` for writing fails with EROFS. Reads work.
Query one cold key of each keyspace.
Promises: G12 (on a failed sync, a replica answers queries), R3.
Expected: every query is answered.
CONTROL=1: the directory stays writable.

Tags: promise
"""

import os
import resource
import subprocess
import time
from collections import Counter

from convergence import IS_CONTROL, write_with_retries
from harness import BINARY, Cluster, Verdict, require_equal, run_checks, wait_until

OPEN_FILE_LIMIT, KEYSPACE_COUNT = 4096, 100
SCHEMA = "[keyspaces]\n" + "".join(f'day_{index} = {{ type = "slots(1)" }}\n' for index in range(KEYSPACE_COUNT))
SHIM_SOURCE = r"""
#define _GNU_SOURCE
#include <errno.h>
#include <fcntl.h>
#include <stdarg.h>
#include <stdlib.h>
#include <string.h>
#include <sys/syscall.h>
#include <unistd.h>
int open_checked(const char *path, int flags, int mode) {
    if ((flags & O_ACCMODE) != O_RDONLY && strstr(path, "/data/") && !access(getenv("READ_ONLY_MARKER"), F_OK)) {
        errno = EROFS;
        return -1;
    }
    return syscall(SYS_openat, AT_FDCWD, path, flags, mode);
}
int open64(const char *path, int flags, ...) {
    va_list arguments;
    va_start(arguments, flags);
    return open_checked(path, flags, flags & O_CREAT ? va_arg(arguments, int) : 0);
}
"""


def start_replica_with_shim(cluster: Cluster) -> None:
    library_path = cluster.directory / "read_only_shim.so"
    source_path = cluster.write_file("read_only_shim.c", SHIM_SOURCE)
    subprocess.run(["cc", "-shared", "-fPIC", "-o", library_path, source_path], check=True)
    environment = {"LD_PRELOAD": str(library_path), "READ_ONLY_MARKER": str(cluster.directory / "read_only")}
    with (cluster.directory / "eu-1.log").open("a") as log:
        cluster.processes["eu-1"] = subprocess.Popen(
            [BINARY, "serve", "--config", cluster.replicas["eu-1"]["config_file"]],
            env=cluster.environment | environment,
            stdout=log,
            stderr=log,
            preexec_fn=lambda: resource.setrlimit(resource.RLIMIT_NOFILE, (OPEN_FILE_LIMIT, OPEN_FILE_LIMIT)),
        )


def check_cold_queries(cluster: Cluster) -> Verdict:
    cluster.start_regions("eu", "--no-proxy", "--set", "settings.eviction_threshold_bytes=1000000", schema=SCHEMA)
    cluster.kill_replicas("eu-1")
    start_replica_with_shim(cluster)
    cluster.require_readiness("eu-1")
    deadline, index = time.monotonic() + 45, 0
    while index < 6 or cluster.get_status("eu-1")["cold_file_count"] < KEYSPACE_COUNT:
        require_equal(time.monotonic() < deadline, True, f"{KEYSPACE_COUNT} cold files within 45 s")
        fills = [("FILL", f"day_{day}:{index}", 0, os.urandom(8000)) for day in range(KEYSPACE_COUNT)]
        write_with_retries(cluster.open_session("eu-2"), fills)
        index += 1
        time.sleep(1)
    time.sleep(3)
    if not IS_CONTROL:
        cluster.write_file("read_only", "")
    queries, outcomes = [("FINAL", f"day_{day}:0") for day in range(KEYSPACE_COUNT)], Counter()

    def are_all_answered() -> bool:
        outcomes.clear()
        replies = cluster.open_session("eu-1").execute_pipeline(queries)
        outcomes.update("value" if isinstance(reply, list) else repr(reply) for reply in replies)
        return set(outcomes) == {"value"}

    return Verdict(wait_until(are_all_answered, 15), f"expected only values within 15 s, got {dict(outcomes)}")


run_checks(check_cold_queries)
