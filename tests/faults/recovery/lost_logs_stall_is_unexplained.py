"""While `logs_lost` holds every seal back, `explain` names the cause, and the seal lag rises.

Steps: empty two of three data directories, start them, and fill a round. After 5 s, run `explain`, and evaluate the
condition of LatchdbSealsStalled. CONTROL=1 stalls the seal by a partition between two regions instead.
Promises: M8, M6, M12.
Expected: `explain` names a stream or `accept-loss`, and `latchdb_seal_lag_seconds` is above 0.

Tags: double
"""

import json
import time

from harness import EU_NAMES, Cluster, Verdict, require_equal, run_checks, wait_until
from membership_changes import IS_CONTROL


def check_signals(cluster: Cluster) -> Verdict:
    cluster.start_regions("eu,us")
    if IS_CONTROL:
        cluster.run_action("partition", "eu", "us")
    else:
        cluster.kill_replicas("eu-1", "eu-2")
        cluster.delete_data("eu-1", "eu-2")
        cluster.start_replicas("eu-1", "eu-2")
        cluster.require_readiness(*EU_NAMES)
        require_equal(wait_until(lambda: cluster.get_status("eu-3")["alarms"], 20), True, "the alarm logs_lost")
    cluster.require_replies(("eu-3",), ("FILL", "rounds:1", 0, "ada"), "OK")
    time.sleep(10)
    require_equal(cluster.execute_command("eu-3", "FINAL", "rounds:1"), None, "FINAL of the stalled round")
    streams = json.loads(cluster.run_latchdb("explain", "rounds:1", "--json", at="eu-3"))["waiting_for"]
    is_explained = bool(streams) or "accept-loss" in cluster.run_latchdb("explain", "rounds:1", at="eu-3")
    lags = [cluster.get_metric(name, "latchdb_seal_lag_seconds") for name in EU_NAMES]
    return Verdict(
        is_explained and min(lags) > 0,
        f"expected a cause and a seal lag above 0 after 10 s; explain names a cause: {is_explained}, "
        f"latchdb_seal_lag_seconds is {lags}",
    )


run_checks(check_signals)
