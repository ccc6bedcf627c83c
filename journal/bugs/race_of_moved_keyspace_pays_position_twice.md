# After a restore, a race that followed a move gives a paid position to another key

**Found by** an independent tester (a model), at `a5dcd6eb`.

**Symptom.** A race was added to the destination of a move, both after the backup. The `FEEDACK` of step 5 gets `ERR`, because the trigger does not
exist yet. Once the move and the `schema apply` are repeated, position 1 is delivered for a second key.

**Cause.** `docs/backup.md` leaves the destination out of step 3, and never adds its triggers. `plan_move` in
`crates/replica/src/catalog/operations/key_move.rs` refuses the move before `accept-loss`, which ends the replay of positions.

**Fix.** A move can begin before `accept-loss`, so the operator repeats updates, moves and additions in their original order. The destination inherits
the finality watermark that its source had in the backup: final keys stay final, and closed ones still accept the replay. That is the state of a
cluster that is [restored amid a move](restore_during_move_refuses_replay.md), so the copy needed no change.

**Cost.** It needs wire version 7, which every restore by this release activates. An earlier release would give the destination no final key.

**Tests.** `backup/race_of_moved_keyspace_pays_position_twice`, which now follows the new steps, and the store test
`move_during_a_suspension_keeps_final_keys_final_and_closed_keys_replayable`.
