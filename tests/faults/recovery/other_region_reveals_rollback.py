"""K7: a rollback of two disks to snapshots of their last processes raises an alarm once another region has more.

Steps: stop eu-3. Pause eu-1 and eu-2, copy their data directories, and resume them. Write 10 wins one at a time, and
read them in us. Kill both, put the copies back, and start region eu while it is cut off. Heal.
Control: the copies are not put back.
Promise: G17, B11.
Expected: every replica has the wins, or there is an alarm. After the alarm, a backup in us has the wins.

Tags: double
"""

import time

from fault_steps import IS_CONTROL, list_alarms, query_replicas, retry_update, roll_back_data, save_data
from harness import EU_NAMES, US_NAMES, Cluster, Verdict, run_checks, wait_until

OLD_NAMES = ("eu-1", "eu-2")
QUERY = ("ATLEAST", "wins:ada", 10)


def check_alarm(cluster: Cluster) -> Verdict:
    cluster.start_regions("eu,us")
    time.sleep(4)  # Every replica writes its first checkpoint.
    cluster.run_action("stop", "eu-3")
    cluster.run_action("pause", *OLD_NAMES)
    save_data(cluster, *OLD_NAMES)
    cluster.run_action("resume", *OLD_NAMES)
    for event_id in range(10):
        retry_update(cluster, "eu-1", "TALLY", "wins:ada", event_id)
    cluster.require_replies(US_NAMES, QUERY, 1)
    cluster.kill_replicas(*OLD_NAMES)
    if not IS_CONTROL:
        roll_back_data(cluster, *OLD_NAMES)
    cluster.run_action("partition", "eu", "us")
    cluster.start_replicas(*EU_NAMES)
    time.sleep(5)
    cluster.run_action("heal")

    def has_alarm() -> bool:
        return any("rolled back" in alarm for alarm in list_alarms(cluster, EU_NAMES))

    wait_until(lambda: has_alarm() or set(query_replicas(cluster, EU_NAMES, *QUERY).values()) == {1}, 30)
    replies = query_replicas(cluster, EU_NAMES, *QUERY)
    if not has_alarm():
        return Verdict(set(replies.values()) == {1}, f"without an alarm, ATLEAST wins:ada 10 replies {replies}")
    cluster.run_latchdb("backup", "latest.backup", "--allow-incomplete", at="us-1")
    rows = cluster.run_latchdb("export", "--backup-file", "latest.backup", "--allow-incomplete", "--keyspace", "wins")
    return Verdict(
        '"key":"wins:ada","value":"10"' in rows, f"the alarm is up, and the backup of us has {rows!r}, expected 10 wins"
    )


run_checks(check_alarm)
