"""A replica with a slow disk keeps mirroring while the origin has no other mirror.

Steps: stop eu-3, and make each sync of eu-2 take 400 ms. After 3 s, 20 connections each send eu-1 one small result a
second for 15 s. With CONTROL=1, the syncs of eu-1 are as slow.
Promises: B10, G19. Updates continue while two failure groups are reachable, and can write their logs.
Expected: at least 90% of the updates are acknowledged, and none is refused with `no_mirror`.

Tags: hang
"""

import time
from collections import Counter
from concurrent.futures import ThreadPoolExecutor

from fault_steps import IS_CONTROL
from harness import Cluster, Error, Verdict, run_checks

CONNECTION_COUNT, LOAD_SECONDS, SYNC_DELAY_MS = 20, 15, 400


def send_results(cluster: Cluster, connection_index: int) -> Counter[str]:
    """Counts the replies by their reason code, if they have one."""
    counts, started_at = Counter(), time.monotonic() + connection_index / CONNECTION_COUNT
    for second in range(LOAD_SECONDS):
        time.sleep(max(0, started_at + second - time.monotonic()))
        reply = cluster.execute_command("eu-1", "FILL", f"rounds:{connection_index}-{second}", 0, "ada")
        has_reason = isinstance(reply, Error) and "[reason=" in reply.message
        counts[reply.message.split("[reason=")[1].rstrip("]") if has_reason else str(reply).split()[0]] += 1
    return counts


def check_updates(cluster: Cluster) -> Verdict:
    cluster.enable_sync_faults()
    cluster.start_regions("eu", "--no-proxy")
    cluster.run_action("stop", "eu-3")
    time.sleep(2)
    for name in ("eu-1", "eu-2") if IS_CONTROL else ("eu-2",):
        cluster.set_sync_faults(name, delay_ms=SYNC_DELAY_MS)
    time.sleep(3)
    with ThreadPoolExecutor(CONNECTION_COUNT) as pool:
        counts = sum(pool.map(lambda index: send_results(cluster, index), range(CONNECTION_COUNT)), Counter())
    holds = counts["OK"] >= 0.9 * counts.total() and not counts["no_mirror"]
    return Verdict(holds, f"replies {dict(counts)}, expected at least 90% 'OK', and no 'no_mirror'")


run_checks(check_updates)
