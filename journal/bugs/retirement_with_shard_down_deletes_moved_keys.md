# With a shard down, `schema retire --discard-events` deleted the moved keys of shard 0

**Found by** a tester (a model), in the fix of `refused_retirement_deletes_moved_keys`.

**Cause.** That option let the command skip a shard that was down, although only that shard had the unfinished move.

**Fix.** Every retirement needs every shard.

**Cost.** While a shard is down, a keyspace can be retired in the others only with `--shard`.

**Test.** `shards/retirement_with_shard_down_deletes_moved_keys`.
