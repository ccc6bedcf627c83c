# The steps after a restore fail if a `schema apply` followed a move (open)

**Found by** an independent tester (a model), in 0.4.0.

**Symptom.** A file that was applied after a move has the move's destination. Repeating it after a restore fails if the keyspace has a trigger. Without
one, it creates an empty destination, and the later move is refused because the name is taken.

**Cause.** A move is refused before `accept-loss`, and the replay needs the file's other keyspaces before it.

**Considered, and not built.**

| Option | Why not |
|---|---|
| Skip a new keyspace whose trigger belongs to another | Without a trigger, the destination looks like any new keyspace. |
| Let a move take over an unused destination | It needs a new catalog change, and a barrier that proves the destination empty at every member. |

The manual says to leave the destination out of the file.

**Test.** `backup/restore_procedure_fails_after_move`, which is expected to fail.
