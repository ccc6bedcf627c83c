# After a restore, a race that followed a move gives a paid position to another key

**Found by** an independent tester (a model), at `a5dcd6eb`.

**Symptom.** A race was added to the destination of a move, both after the backup. The `FEEDACK` of step 5 gets `ERR`, because the trigger does not
exist yet. Once the move and the `schema apply` are repeated, position 1 is delivered for a second key.

**Cause.** `docs/backup.md` leaves the destination out of step 3, and never adds its triggers. `plan_move` in
`crates/replica/src/catalog/operations/key_move.rs` refuses the move before `accept-loss`, which ends the replay of positions.

**Test.** `backup/race_of_moved_keyspace_pays_position_twice`.
