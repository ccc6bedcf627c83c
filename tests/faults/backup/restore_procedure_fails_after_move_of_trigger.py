"""The documented steps after a restore succeed if a `schema apply` followed a `schema move` since the backup.

Steps: after a backup, move `wins` to `wins_v2`, add `cups` to the same schema file, apply it, and fill a round of `cups`. Restore the
backup, and follow docs/operations.md#restore: repeat the `schema apply`, replay, run `accept-loss`, and repeat the move.
The moved keyspace has a trigger.
CONTROL=1 applies `cups` before the move, so the repeated file has `wins`.
Promises: O15, O16, and the steps of docs/operations.md#restore.
Expected: every step succeeds, and `wins_v2` has the wins from before and after the backup.

Tags: promise
"""

from functools import partial

from harness import run_checks
from restored_move import check_procedure

run_checks(partial(check_procedure, trigger=', triggers.prize = { at_least = 1, groups = ["payer"] }'))
