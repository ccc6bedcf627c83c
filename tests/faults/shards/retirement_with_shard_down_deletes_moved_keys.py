"""`schema retire --discard-events` of the destination of an unfinished move deletes nothing, also while a shard is down.

Steps: interrupt a move once shard 0 copies its keys, which that shard then finishes. Kill shard 1, run the retirement, and restart
that shard. Repeat the retirement, and then the move, or else cancel it. CONTROL=1 leaves shard 1 running.
Promises: O10, H10, O11, and docs/shards.md ("Even then, an unfinished move prevents it").
Expected: the repeated retirement succeeds, or in the end one keyspace has the keys of both shards.

Tags: loss
"""

import time

from fault_steps import IS_CONTROL
from harness import Cluster, Verdict, run_checks
from shards_support import interrupt_command, start_movable_shards

RETIRE_ARGUMENTS = ("schema", "retire", "new", "--yes", "--discard-events", "--timeout-seconds", 8)


def check_keys(cluster: Cluster) -> Verdict:
    shards, names, move_arguments = start_movable_shards(cluster)
    at = shards.first_names[0]
    interrupt_command(cluster, move_arguments, at, lambda: shards.execute_command("ATLEAST", f"new:{names[0]}", 1) == 1)
    time.sleep(8)
    if not IS_CONTROL:
        cluster.run_action("kill", "shard-1")
    cluster.try_latchdb(*RETIRE_ARGUMENTS, at=at)
    if not IS_CONTROL:
        cluster.run_action("restart", "shard-1")
        cluster.require_readiness(*cluster.replicas)
    is_retired, output = cluster.try_latchdb(*RETIRE_ARGUMENTS, at=at)
    if not is_retired and not cluster.try_latchdb(*move_arguments, at=at)[0]:
        cluster.try_latchdb("schema", "cancel-move", "old", at=at)
    totals = {
        keyspace: [shards.execute_command("PROGRESS", f"{keyspace}:{name}") for name in names]
        for keyspace in ("old", "new")
    }
    summary = f"the repeated retirement prints {output!r}, and the two shards reply {totals}"
    return Verdict(is_retired or [1, 1] in totals.values(), summary)


run_checks(check_keys)
