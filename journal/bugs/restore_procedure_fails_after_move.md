# The steps after a restore fail if a `schema apply` followed a move (open without a trigger)

**Found by** an independent tester (a model), in 0.4.0.

**Symptom.** A file that was applied after a move has the move's destination. Repeating it after a restore failed if the keyspace has a trigger. Without
one, it creates an empty destination, and the later move is refused because the name is taken.

**Cause.** A move is refused before `accept-loss`, and the replay needs the file's other keyspaces before it.

**Fix, with a trigger.** Only a move gives a new keyspace the trigger of another. Until `accept-loss`, `schema apply` skips such a keyspace, and says so.
It costs one more status request for a file with a trigger.

**Considered for the rest, and not built.** The manual says to leave such a destination out of the file.

| Option | Why not |
|---|---|
| Skip a new keyspace that has the structure of one that the file omits | Every rotation has such files, whose replay would then fail. |
| Let a move take over an unused destination | It needs a barrier that proves the destination empty. The restarted clients already write to it, so it rarely is. |
| Join the source into a used destination | Its keys may be final by then, and the sums of counters do not add up. |

**Tests.** `backup/restore_procedure_fails_after_move_of_trigger`, and `backup/restore_procedure_fails_after_move`, which is expected to fail.
