"""A replica with a slow disk keeps mirroring while its peers cannot reach each other.

Steps: make each sync of eu-2 take 400 ms. Cut the link between eu-1 and eu-3, which both still reach eu-2. Restart eu-1, so that
it needs a new stream. After 5 s, 20 connections each send eu-1 one small result a second for 15 s.
CONTROL=1: the syncs of eu-2 are not delayed.
Promises: B10, G13, G19. Updates continue while two failure groups are reachable, and can write their logs.
Expected: at least 90% of the updates are acknowledged.

Tags: hang
"""

import time
from collections import Counter
from concurrent.futures import ThreadPoolExecutor

from fault_steps import IS_CONTROL, partition_network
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
    cluster.start_regions("eu")
    cluster.set_sync_faults("eu-2", delay_ms=0 if IS_CONTROL else SYNC_DELAY_MS)
    time.sleep(4)
    partition_network(cluster, ["eu-1"], ["eu-3"])
    time.sleep(3)
    cluster.kill_replicas("eu-1")
    cluster.start_replicas("eu-1")
    time.sleep(5)
    with ThreadPoolExecutor(CONNECTION_COUNT) as pool:
        counts = sum(pool.map(lambda index: send_results(cluster, index), range(CONNECTION_COUNT)), Counter())
    return Verdict(counts["OK"] >= 0.9 * counts.total(), f"replies {dict(counts)}, expected at least 90% 'OK'")


run_checks(check_updates)
