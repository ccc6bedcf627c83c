"""A restart while a group is inactive takes no long turn for the logged updates of other keyspaces.

Steps: stop eu-3, and add a group to `wins` with `--no-backfill`, whose activation waits for eu-3. Send 6 million updates of
`best` to eu-1. Kill eu-1, and start it and eu-3. CONTROL=1 adds no group.
Promises: Q1, R9. Expected: no turn of eu-1 uses 500 ms of CPU time. It replies to no client during a turn.

Tags: promise
"""

from harness import run_checks
from inactive_group import check_restart

run_checks(lambda cluster: check_restart(cluster, "wins", 6_000_000))
