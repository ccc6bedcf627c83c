"""K4: a repeated update is acknowledged only if it is on two disks.

Steps, for tallies: write 50 wins in region us. Cut us off, kill it, and delete its data. At once resend the wins at
eu-1. Kill and start region eu.
Steps, for an increment: of six replicas, increment a counter at eu-1. Kill the two replicas that logged it, and delete
their data. After 4 s, retry the increment with the same dot at a survivor. Kill and start the survivors, and declare
the two destroyed.
Control: the second update is a new one (other event IDs, another dot) instead of a repetition.
Promise: B9, G1, G6, G8.
Expected: every second update that got `OK` still counts.

Tags: loss
"""

import time

from fault_steps import IS_CONTROL, SIX_NAMES, declare_destroyed, list_disk_holders, restart_after_kill
from harness import EU_NAMES, US_NAMES, Cluster, Verdict, require_equal, run_checks

MAX_INCREMENT_COUNT = 30


def check_repeated_tallies(cluster: Cluster) -> Verdict:
    cluster.start_regions("eu,us", "--round-trip-ms", 80)
    time.sleep(3)
    cluster.write_updates("us-1", *[("TALLY", "wins:ada", f"match-{index}") for index in range(50)])
    cluster.require_replies(EU_NAMES, ("PROGRESS", "wins:ada"), 50)
    connection = cluster.open_session("eu-1")
    cluster.run_action("partition", "eu", "us")
    cluster.kill_replicas(*US_NAMES)
    cluster.delete_data(*US_NAMES)
    prefix = "other" if IS_CONTROL else "match"
    replies = connection.execute_pipeline([("TALLY", "wins:ada", f"{prefix}-{index}") for index in range(50)])
    acknowledged_count = replies.count("OK")
    restart_after_kill(cluster, *EU_NAMES)
    cluster.wait_for_replies(EU_NAMES, ("ATLEAST", "wins:ada", acknowledged_count), 1)
    totals = [cluster.execute_command(name, "PROGRESS", "wins:ada") for name in EU_NAMES]
    summary = (
        f"eu-1 acknowledged {acknowledged_count} wins after us was destroyed; after a restart PROGRESS is {totals}"
    )
    return Verdict(min(totals) >= acknowledged_count, summary)


def check_repeated_increment(cluster: Cluster) -> Verdict:
    cluster.start_regions("eu", replica_count=6)
    time.sleep(3)
    writer_id = cluster.execute_command("eu-1", "WRITER")
    # A slow mirror makes the origin log a batch at a third replica too. Such an increment would survive the loss.
    for sequence in range(1, MAX_INCREMENT_COUNT + 1):
        key = f"shots:needle-{sequence:02}"
        increment = ("INCRBY", key, 7, "DOT", writer_id, sequence)
        cluster.write_updates("eu-1", increment)
        cluster.require_replies(SIX_NAMES, ("PROGRESS", key), 7)
        lost_names = list_disk_holders(cluster, SIX_NAMES, key.removeprefix("shots:").encode())
        if len(lost_names) == 2:
            break
        time.sleep(0.5)
    require_equal(len(lost_names), 2, "number of logs with the increment")
    survivors = [name for name in SIX_NAMES if name not in lost_names]
    cluster.kill_replicas(*lost_names)
    cluster.delete_data(*lost_names)
    time.sleep(4)
    if IS_CONTROL:
        increment = ("INCRBY", key, 7, "DOT", cluster.execute_command(survivors[-1], "WRITER"), 1)
    reply = cluster.execute_command(survivors[-1], *increment)
    if reply != "OK":
        return Verdict(True, f"the retried increment gets {reply!r}")
    restart_after_kill(cluster, *survivors)
    time.sleep(3)
    declare_destroyed(cluster, lost_names, at=survivors[0])
    holds, summary = cluster.check_replies(survivors, ("ATLEAST", key, 7), 1)
    return Verdict(holds, f"an increment got OK 4 s after {lost_names} were destroyed; after a restart {summary}")


run_checks(check_repeated_tallies, check_repeated_increment)
