# A failed `schema retire` had deleted the moved keys of shard 0

**Found by** an independent tester (a model), at `75b4de3f`.

**Cause.** Shard 0 had finished a move, and another shard had not. The command asked no shard whether it would accept the retirement, so shard 0 did, and the other rejected it.

**Fix.** Before a retirement or a seal, the command sends the new request `CheckKeyspace` to every shard, and changes nothing if one has an unfinished move of that keyspace.

**Limit.** A move that begins between the check and the change is not seen. Replicas of 0.4.0 are not asked.

**Test.** `shards/refused_retirement_deletes_moved_keys`.
