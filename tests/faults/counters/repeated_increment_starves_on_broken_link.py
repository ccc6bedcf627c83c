"""With one broken link in a region under load, a repeated increment is acknowledged, and raises no alarm.

Steps: acknowledge one increment at eu-1, in a healthy region. Let every replica acknowledge an SADD every 2 ms. Cut the
link between eu-1 and eu-2, wait 4 s, and repeat the increment at eu-1 for 15 s. CONTROL=1 cuts no link.
Promises: G1, G6, C2, M5.
Expected: every repetition gets `OK`, as new increments do, and eu-1 raises no `single_copy`.

Tags: hang
"""

import os
import threading
import time
from collections import Counter

from harness import Cluster, Verdict, require_equal, run_checks

IS_CONTROL = os.environ.get("CONTROL") == "1"


def write_members(cluster: Cluster, name: str, stop_event: threading.Event) -> None:
    while not stop_event.is_set():
        try:
            session = cluster.open_session(name)
            while not stop_event.wait(0.002):
                session.execute_command("SADD", f"badges:{name}", time.monotonic_ns())
        except OSError:
            time.sleep(0.1)


def check_repetitions(cluster: Cluster) -> Verdict:
    cluster.start_regions("eu")
    writer_id = cluster.execute_command("eu-1", "WRITER")
    increment = ("INCRBY", "shots:ada", 1, "DOT", writer_id, 1)
    require_equal(cluster.execute_command("eu-1", *increment), "OK", "the first increment")
    stop_event = threading.Event()
    for name in cluster.replicas:
        threading.Thread(target=write_members, args=(cluster, name, stop_event), daemon=True).start()
    if not IS_CONTROL:
        cluster.run_action("partition", "eu-1", "eu-2")
    time.sleep(4)
    repeated_replies, new_replies, redundancies = Counter(), Counter(), Counter()
    writer_id = cluster.execute_command("eu-1", "WRITER")
    deadline = time.monotonic() + 15
    while time.monotonic() < deadline:
        repeated_replies[repr(cluster.execute_command("eu-1", *increment))] += 1
        new_increment = ("INCRBY", "shots:bob", 1, "DOT", writer_id, new_replies.total() + 1)
        new_replies[repr(cluster.execute_command("eu-1", *new_increment))] += 1
        redundancies[cluster.get_status("eu-1").get("redundancy")] += 1
        time.sleep(0.1)
    stop_event.set()
    return Verdict(
        set(repeated_replies) == {"'OK'"} and "single_copy" not in redundancies,
        f"repeated increments got {dict(repeated_replies)}, new ones {dict(new_replies)}, and the redundancy of eu-1 "
        f"was {dict(redundancies)}; expected only OK and two_copies",
    )


run_checks(check_repetitions)
