# With shards, a sink did not follow a second move of the bans

**Found by** an independent tester (a model), in the fix of [`moved_bans_stop_sinks`](moved_bans_stop_sinks.md).

**Symptom.** The bans were moved twice. Each attempt for a prize then failed with `RETIRED`, which named the last keyspace.

**Cause.** The sink also reads a ban key without its hash tag, whose shard changes with the name of its keyspace. `KnownMoves::record_move`
records the second move for the shard of the renamed key. `KeyspaceResolver::find_destination` searched only the moves of the shard of the
original key, which had to learn of it from another event.

**Fix.** Each step of the chain is looked up in the shard of the key as renamed so far, which is the shard that reports it.

**Test.** `connectors/second_move_of_bans_stops_sink`.
