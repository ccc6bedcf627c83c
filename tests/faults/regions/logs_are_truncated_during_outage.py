"""The survivors of an outage keep truncating their logs, also after a spanning member has crashed.

Steps: cut eu off from four regions. After the failover, kill and restart us-spanning. Then write twice `log_limit_bytes` of results in us.
CONTROL=1 restarts nothing.
Promise: D2, R8.
Expected: no result is refused for 10 s.

Tags: hang
"""

import os
import time

from fault_steps import IS_CONTROL, restart_after_kill
from harness import Cluster, Verdict, require_equal, run_checks, wait_until
from region_outages import cut_off_regions, list_seal_failures, start_spanning_cluster

LOG_LIMIT_BYTES = 3_000_000
VALUE_BYTES = 10_000
PIPELINE_LENGTH = 20
# A single failed voter becomes the tie loser after 12 s.
FAILOVER_SECONDS = 14


def check_truncation(cluster: Cluster) -> Verdict:
    settings = f"--set=settings.replication.log_limit_bytes={LOG_LIMIT_BYTES}", "--set=settings.log_segment_bytes=65536"
    start_spanning_cluster(cluster, "eu,us,ap,sa", *settings)
    cut_off_regions(cluster, "eu")
    time.sleep(FAILOVER_SECONDS)
    if not IS_CONTROL:
        restart_after_kill(cluster, "us-spanning")
    require_equal(list_seal_failures(cluster, ["us-spanning"], "rounds:dark"), [], "a seal after the restart")
    for start in range(0, 2 * LOG_LIMIT_BYTES // VALUE_BYTES, PIPELINE_LENGTH):
        if errors := write_results(cluster, range(start, start + PIPELINE_LENGTH)):
            return Verdict(False, f"after {start * VALUE_BYTES} bytes, FILL replies {errors[0]}")
    return Verdict(True, f"{2 * LOG_LIMIT_BYTES} bytes are acknowledged")


def write_results(cluster: Cluster, round_numbers: range) -> list[str]:
    """Retries for 10 s. Returns the errors of the last attempt."""
    updates, errors = [("FILL", f"rounds:{number}", 0, os.urandom(VALUE_BYTES)) for number in round_numbers], []

    def send_updates() -> bool:
        try:
            errors[:] = [
                str(reply) for reply in cluster.open_session("us-1").execute_pipeline(updates) if reply != "OK"
            ]
        except OSError as error:
            errors[:] = [repr(error)]
        return not errors

    wait_until(send_updates, 10)
    return errors


run_checks(check_truncation)
