"""A restart while a group is inactive takes no long turn for the logged updates of that group's keyspace.

Steps: stop eu-3, and add a group to `best` with `--no-backfill`, whose activation waits for eu-3. Send 3 million updates of
`best` to eu-1, within one checkpoint interval. Kill eu-1, and start it and eu-3. CONTROL=1 adds no group.
Promises: Q1, R9. Expected: no turn of eu-1 uses 500 ms of CPU time. It replies to no client during a turn.

Tags: promise
"""

from harness import run_checks
from inactive_group import check_restart

run_checks(lambda cluster: check_restart(cluster, "best", 3_000_000, "--set", "settings.checkpoint_interval_ms=600000"))
