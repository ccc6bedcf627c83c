"""K26: with one of three replicas down and another restarted gracefully, logs are truncated, and updates continue.

Steps: set `log_limit_bytes` to 24 MiB, and the checkpoint interval to 1 s, to reach the limit sooner. Stop eu-3, and
restart eu-2 gracefully. Write 24 MB at eu-1 at about 1 MB/s, repeating refused updates for up to 20 s.
Control: eu-2 is not restarted.
Promise: B1, B10, R8: two failure groups are reachable.
Expected: every update is acknowledged.

Tags: hang
"""

import time

from fault_steps import IS_CONTROL, wait_until_serving
from harness import Cluster, Verdict, run_checks, wait_until

SETTINGS = (
    f"settings.replication.log_limit_bytes={24 << 20}",
    f"settings.log_segment_bytes={1 << 20}",
    "settings.checkpoint_interval_ms=1000",
)


def check_updates(cluster: Cluster) -> Verdict:
    cluster.start_regions("eu", *(argument for setting in SETTINGS for argument in ("--set", setting)))
    cluster.run_action("stop", "eu-3")
    time.sleep(2)
    if not IS_CONTROL:
        cluster.run_action("stop", "eu-2")
        cluster.start_replicas("eu-2")
    wait_until_serving(cluster, ["eu-1", "eu-2"])
    for index in range(240):
        updates = [("SADD", f"badges:{index}", f"{number:01000}") for number in range(100)]
        if not wait_until(lambda: set(cluster.open_session("eu-1").execute_pipeline(updates)) == {0}, 20):
            error = cluster.execute_command("eu-1", "SADD", "badges:last", "member")
            return Verdict(False, f"after {index / 10} MB, updates fail for 20 s with '{error}', expected 24 MB")
        time.sleep(0.1)
    return Verdict(True, "24 MB are acknowledged")


run_checks(check_updates)
