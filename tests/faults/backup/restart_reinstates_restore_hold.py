"""After `accept-loss`, a region that restarts while another is down still seals the keys of its home keyspaces.

Steps: restore a backup to regions eu and us, run `replica accept-loss`, and see a round with the home region
eu become final. Kill every replica, start only eu, and fill another round. CONTROL=1 uses the original cluster instead.
Promises: G14, O16. Expected: both rounds are final, and no alarm asks for `accept-loss` again.

Tags: hang
"""

import os
import time

from harness import EU_NAMES, US_NAMES, Cluster, Verdict, run_checks

NAMES = (*EU_NAMES, *US_NAMES)


def check_home_seals(cluster: Cluster) -> Verdict:
    cluster.start_regions("eu,us")
    if os.environ.get("CONTROL") != "1":
        cluster.run_latchdb("backup", "backup", at="eu-1")
        cluster.restore_backup("backup", *NAMES)
        cluster.start_replicas(*NAMES)
        cluster.require_readiness(*NAMES)
    # The replay would take this time. The first checkpoints must precede `accept-loss`.
    time.sleep(8)
    cluster.run_latchdb("replica", "accept-loss", "--yes", at="eu-1")
    cluster.require_replies(["eu-1"], ("FILL", "home:1", 0, "ada"), "OK")
    cluster.require_replies(NAMES, ("FINAL", "home:1"), ["ada"])
    time.sleep(3)

    cluster.kill_replicas(*NAMES)
    cluster.start_replicas(*EU_NAMES)
    cluster.require_replies(["eu-1"], ("FILL", "home:2", 0, "bob"), "OK")
    new_replies = cluster.wait_for_replies(EU_NAMES, ("FINAL", "home:2"), ["bob"], timeout_seconds=25)
    old_reply = cluster.execute_command("eu-1", "FINAL", "home:1")
    alarms = [alarm for alarm in cluster.get_status("eu-1")["alarms"] if "accept-loss" in alarm]
    return Verdict(
        new_replies == [["bob"]] * 3 and old_reply == ["ada"] and not alarms,
        f"FINAL of the new round replies {new_replies}, and of the round that was final {old_reply}; alarms: {alarms}",
    )


run_checks(check_home_seals)
