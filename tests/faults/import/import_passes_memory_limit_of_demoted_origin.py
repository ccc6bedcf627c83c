"""A replica at its memory limit refuses the growth of an import, as it refuses that of other clients.

Steps: in a region of three, eu-1 has a `memory_limit_bytes` of 16 MiB, and the others have 256 MiB, as before the last step
of a move to larger machines. Add set members at eu-1 until it refuses them, and wait 5 s. Import 20 MB of new members at eu-1.
CONTROL=1: the others have 16 MiB too.
Promises: R1, and docs/operations.md#memory.
Expected: eu-1 stays below 120% of its limit.

Tags: promise
"""

import os
import time

from convergence import IS_CONTROL, build_options
from harness import Cluster, Verdict, require_equal, run_checks
from memory_limits import add_members, get_memory_percent, restart_with_memory_limit

SMALL_LIMIT_BYTES, LARGE_LIMIT_BYTES = 16 << 20, 256 << 20
ROW_COUNT, MAX_PERCENT = 20_000, 120


def check_import(cluster: Cluster) -> Verdict:
    limit_bytes = SMALL_LIMIT_BYTES if IS_CONTROL else LARGE_LIMIT_BYTES
    cluster.start_regions("eu", "--no-proxy", *build_options({"memory_limit_bytes": limit_bytes}))
    restart_with_memory_limit(cluster, "eu-1", SMALL_LIMIT_BYTES)
    while get_memory_percent(cluster, "eu-1") < 90:
        add_members(cluster, "eu-1")
        time.sleep(0.02)
    time.sleep(5)
    require_equal(add_members(cluster, "eu-1"), 0, "count of new members that the full replica acknowledges")
    rows = "".join(f"badges:ada,{os.urandom(500).hex()}\n" for _ in range(ROW_COUNT))
    path = cluster.write_file("badges.csv", "key,member\n" + rows)
    has_succeeded, output = cluster.try_latchdb("import", path, "--timeout-seconds", 3, at="eu-1")
    percent = get_memory_percent(cluster, "eu-1")
    summary = (
        f"the import {'succeeded' if has_succeeded else 'failed'} ({output[-160:]}), and eu-1 has {percent}% of its "
        f"memory_limit_bytes, expected under {MAX_PERCENT}%"
    )
    return Verdict(percent < MAX_PERCENT, summary)


run_checks(check_import)
