"""A retry at the destination of a move counts once, also after a restore without the source's home region.

Steps: a writer of eu increments `shots`, whose home region is us. `schema move` moves it to `shots_v2`, whose home
region is eu. A backup is restored to eu alone. The client retries the increment in `shots_v2`, with the same dot.
In the second check, the loss is accepted and the replicas restart before that. In the third, the restored cluster moves the keyspace again.
CONTROL=1 restores both regions.
Promises: G6 and Q7 (a retry never counts twice), O11, O15.
Expected: `DUPLICATE` or `EXPIRED`, and a total of 5.

Tags: wrong
"""

import os
from functools import partial

from fault_steps import restart_after_kill
from harness import EU_NAMES, US_NAMES, Cluster, Verdict, require_equal, run_checks, wait_until
from resp import Error

RESTORED_NAMES = (*EU_NAMES, *US_NAMES) if os.environ.get("CONTROL") == "1" else EU_NAMES
SCHEMA = '[keyspaces]\nshots = { type = "counter", progress_cap = 1000, home_region = "us" }\n'
MOVED_SCHEMA = '[keyspaces]\nshots_v2 = { type = "counter", progress_cap = 1000, home_region = "eu" }\n'


def check_retry(cluster: Cluster, is_loss_accepted: bool = False, is_moved_again: bool = False) -> Verdict:
    cluster.start_regions("eu,us", schema=SCHEMA)
    writer_id = cluster.execute_command("eu-1", "WRITER")
    require_equal(type(writer_id), str, "WRITER")
    cluster.require_replies(["eu-1"], ("INCRBY", "shots:ada", 5, "DOT", writer_id, 1), "OK")
    options = ("--schema", cluster.write_file("move.toml", MOVED_SCHEMA), "--yes", "--timeout-seconds", 60)
    cluster.run_latchdb("schema", "move", "shots", "shots_v2", *options, at="eu-1")
    cluster.run_latchdb("backup", "backup.bin", at="eu-1")
    cluster.restore_backup("backup.bin", *RESTORED_NAMES)
    cluster.start_replicas(*RESTORED_NAMES)
    cluster.require_readiness(*RESTORED_NAMES)
    if is_loss_accepted:
        cluster.run_latchdb("replica", "accept-loss", "--yes", "--timeout-seconds", 60, at="eu-1")
        restart_after_kill(cluster, *RESTORED_NAMES)
        cluster.require_readiness(*RESTORED_NAMES)
    key = "shots_v2:ada"
    if is_moved_again:
        cluster.write_file("move.toml", MOVED_SCHEMA.replace("shots_v2", "shots_v3"))
        cluster.run_latchdb("schema", "move", "shots_v2", "shots_v3", *options, at="eu-1")
        key = "shots_v3:ada"
    cluster.require_replies(["eu-1"], ("PROGRESS", key), 5)
    connection, replies = cluster.open_session("eu-1"), []

    def send_retry() -> bool:
        replies.append(connection.execute_command("INCRBY", key, 5, "DOT", writer_id, 1))
        return replies[-1] not in map(Error, ("REFUSED", "UNKNOWN", "LAGGING"))

    require_equal(wait_until(send_retry, 20), True, "a definite reply to the retry")
    total = connection.execute_command("PROGRESS", key)
    require_equal(type(total), int, "PROGRESS")
    return Verdict(total == 5, f"the retry got {replies[-1]!r}; {key} is {total}, expected 5")


run_checks(check_retry, partial(check_retry, is_loss_accepted=True), partial(check_retry, is_moved_again=True))
