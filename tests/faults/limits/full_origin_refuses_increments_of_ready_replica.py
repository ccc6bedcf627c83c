"""A replica with free memory accepts increments while the origin of their writer is at its memory limit.

Steps: in a region of three, eu-1 has a `memory_limit_bytes` of 16 MiB, and the others have 64 MiB, as before the last step
of a move to larger machines. Take a writer at eu-1. Add set members at eu-2 until eu-1 is above 90% of its limit, and
fails `/ready`. Then increment new keys with that writer at eu-2, as a client behind a load balancer does.
CONTROL=1: the writer is from eu-2.
Promises: M9, R1.
Expected: every increment is acknowledged.

Tags: promise
"""

import time

from convergence import IS_CONTROL, build_options
from fault_steps import create_writer
from harness import Cluster, Verdict, require_equal, run_checks, wait_until
from memory_limits import add_members, get_memory_percent, restart_with_memory_limit

SMALL_LIMIT_BYTES, LARGE_LIMIT_BYTES, INCREMENT_COUNT = 16 << 20, 64 << 20, 5


def check_increments(cluster: Cluster) -> Verdict:
    cluster.start_regions("eu", "--no-proxy", *build_options({"memory_limit_bytes": LARGE_LIMIT_BYTES}))
    restart_with_memory_limit(cluster, "eu-1", SMALL_LIMIT_BYTES)
    writer_id = create_writer(cluster, "eu-2" if IS_CONTROL else "eu-1")
    while get_memory_percent(cluster, "eu-1") < 92:
        add_members(cluster, "eu-2")
        time.sleep(0.02)
    is_unroutable = wait_until(lambda: not cluster.get_status("eu-1")["is_routable"], 10)
    require_equal(is_unroutable, True, "failure of /ready at eu-1")
    replies = []
    for sequence in range(1, INCREMENT_COUNT + 1):
        time.sleep(1)
        replies.append(
            str(cluster.execute_command("eu-2", "INCRBY", f"shots:{sequence}", 1, "DOT", writer_id, sequence))
        )
    summary = (
        f"with latchdb_ready {cluster.get_metric('eu-2', 'latchdb_ready'):.0f} and {get_memory_percent(cluster, 'eu-2')}% "
        f"of its memory limit, eu-2 replied {set(replies)}, expected 'OK'"
    )
    return Verdict(set(replies) == {"OK"}, summary)


run_checks(check_increments)
