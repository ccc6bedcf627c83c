# The steps after a restore fail if a move has raised a cap or `max_amount`

**Found by** an independent tester (a model), at `a5dcd6eb`.

**Symptom.** The manual replays the updates after a move to its source. A tally saturates there at the old cap with `OK`, and the move is then
refused for good. An amount above the old `max_amount` gets `ERR`. The same happens with the `k` of `top(k)`.

**Cause.** `docs/backup.md` says "For a later move, send them to the source", and `plan_move` in `crates/replica/src/catalog/operations/key_move.rs`
refuses a move before `accept-loss`.

**Fix.** The move is [repeated during the replay](race_of_moved_keyspace_pays_position_twice.md), and the later updates go to its destination.

**Cost.** None.

**Test.** `backup/replay_to_source_exceeds_old_cap`, which now follows the new steps.
