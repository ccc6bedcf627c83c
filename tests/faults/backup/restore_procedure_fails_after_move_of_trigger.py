"""The documented steps after a restore succeed if a `schema apply` followed a `schema move` since the backup.

Steps: after a backup, move `wins` to `wins_v2`, add `cups` to the same schema file, apply it, and fill a round of `cups`. Restore the
backup, and follow docs/backup.md#restore: repeat the updates, the move and the `schema apply` in their order, and run `accept-loss`.
The moved keyspace has a trigger, so a `schema apply` before the move must be refused, and name `schema move`.
CONTROL=1 applies `cups` before the move, so the repeated file has `wins`.
Promises: O15, O16, and the steps of docs/backup.md#restore.
Expected: every step succeeds, and `wins_v2` has the wins from before and after the backup.

Tags: promise
"""

from functools import partial

from harness import run_checks
from restored_move import check_procedure

run_checks(partial(check_procedure, trigger=', triggers.prize = { at_least = 1, groups = ["payer"] }'))
