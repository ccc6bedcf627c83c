# The steps after a restore fail if a `schema apply` followed a move

**Found by** an independent tester (a model), in 0.4.0.

**Symptom.** A file that was applied after a move has the move's destination. Repeating it after a restore failed if the keyspace has a trigger. Without
one, it creates an empty destination, and the later move is refused because the name is taken.

**Cause.** A move was refused before `accept-loss`, and the replay needs the file's other keyspaces before it.

**Fix.** The move is [repeated during the replay](race_of_moved_keyspace_pays_position_twice.md), before the files that followed it. If the operator
applies such a file too early, and the keyspace has a trigger, the error asks for the move.

**Cost.** One more status request for a file with a trigger. Without a trigger, a file that is applied out of order still creates an empty destination.

**Rejected.**

| Option | Why not |
|---|---|
| Skip a new keyspace that has the trigger of another | It was built first. The triggers that followed the move were then missing from the replay. |
| Skip a new keyspace that has the structure of one that the file omits | Every rotation has such files, whose replay would then fail. |
| Let a move take over an unused destination | It needs a barrier that proves the destination empty. The restarted clients already write to it, so it rarely is. |
| Join the source into a used destination | Its keys may be final by then, and the sums of counters do not add up. |

**Tests.** `backup/restore_procedure_fails_after_move_of_trigger` and `backup/restore_procedure_fails_after_move`. Both follow the new steps.
