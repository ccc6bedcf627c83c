"""A region whose slow disks acknowledge new increments also acknowledges a retried one, and raises no false `single_copy`.

Steps: nine clients write throughout. In the first cluster, eu-3 is down and each sync of eu-2 takes 500 ms. Send an increment, and
then retry it for 10 s. In the second, each sync of all three replicas takes 500 ms. Restart eu-3, and poll the status for 12 s.
CONTROL=1 has syncs of 50 ms.
Promises: G1 and G6 (a retry settles an unknown update), M5, O7.
Expected: the retry gets `OK`, and no replica reports `single_copy`.

Tags: hang
"""

import contextlib
import itertools
import threading
from collections.abc import Iterator, Sequence

from fault_steps import IS_CONTROL, create_writer, restart_after_kill, retry_update
from harness import EU_NAMES, Cluster, Verdict, require_equal, run_checks, wait_until

SYNC_DELAY_MS, CLIENT_COUNT = 50 if IS_CONTROL else 500, 9


@contextlib.contextmanager
def write_wins(cluster: Cluster, names: Sequence[str]) -> Iterator[None]:
    stop_event = threading.Event()

    def run_loop(client_index: int) -> None:
        for index in itertools.count():
            if stop_event.wait(0.02):
                return
            cluster.execute_command(names[client_index % len(names)], "TALLY", f"wins:{client_index}-{index}", "match")

    for client_index in range(CLIENT_COUNT):
        threading.Thread(target=run_loop, args=(client_index,), daemon=True).start()
    try:
        yield
    finally:
        stop_event.set()


def check_retry(cluster: Cluster) -> Verdict:
    cluster.enable_sync_faults()
    cluster.start_regions("eu", "--no-proxy")
    writer_id, replies = create_writer(cluster, "eu-1"), []
    first, second = (("INCRBY", "shots:ada", 1, "DOT", writer_id, sequence) for sequence in (1, 2))
    cluster.kill_replicas("eu-3")
    retry_update(cluster, "eu-1", *first)

    def retry_increment() -> bool:
        replies.append(cluster.execute_command("eu-1", *second))
        return replies[-1] == "OK"

    with write_wins(cluster, ["eu-1", "eu-2"]):
        cluster.set_sync_faults("eu-2", delay_ms=SYNC_DELAY_MS)
        retry_update(cluster, "eu-1", *second)
        is_acknowledged = wait_until(retry_increment, 10)
    return Verdict(is_acknowledged, f"the retries of an acknowledged increment get {replies}")


def check_redundancy(cluster: Cluster) -> Verdict:
    cluster.enable_sync_faults()
    cluster.start_regions("eu", "--no-proxy")
    states = []

    def has_alarm() -> bool:
        states[:] = [cluster.get_status(name).get("redundancy") for name in EU_NAMES]
        return "single_copy" in states

    with write_wins(cluster, EU_NAMES):
        for name in EU_NAMES:
            cluster.set_sync_faults(name, delay_ms=SYNC_DELAY_MS)
        restart_after_kill(cluster, "eu-3")
        require_equal(wait_until(lambda: cluster.get_status("eu-3"), 30), True, "start of eu-3")
        cluster.set_sync_faults("eu-3", delay_ms=SYNC_DELAY_MS)
        cluster.require_readiness(*EU_NAMES)
        retry_update(cluster, "eu-3", "TALLY", "wins:bob", "match")
        is_raised = wait_until(has_alarm, 12)
    return Verdict(not is_raised, f"after the restart, the redundancy is {states}")


run_checks(check_retry, check_redundancy)
