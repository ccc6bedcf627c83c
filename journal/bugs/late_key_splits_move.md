# A move finished in one shard, and was refused in another

**Found by** an independent tester (a model).

**Symptom.** A key of shard 1 reached its cap while shard 0 moved the keyspace. The source was then retired in one shard and open in the other, and
neither a repetition nor `cancel-move` could repair that.

**Cause.** The command checked every shard's keys while they still accepted updates. That window was known, and wrongly thought to be short: it
lasted for the whole move of shard 0.

**Fix.** The move has two phases. `PrepareMove` stops the updates, and the member that would copy the keys records in a catalog key that all
are convertible. It copies only after `MoveKeyspace` has filled a second key. The command sends that once every shard is prepared, and otherwise cancels everywhere.
No catalog change or peer message is new.

**Cost.** With several shards, a move no longer finishes by itself after the command is interrupted.

**Tests.** `shards/late_key_splits_move` and `retires_and_moves_on_no_shard_unless_all_allow_it`.
