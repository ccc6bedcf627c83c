# An export had the keys of one keyspace under two names

**Found by** an independent tester (a model), at `75b4de3f`.

**Cause.** The export used the schema of each snapshot by itself, and shard 0 finishes a move before the others.

**Fix.** `find_split_move` compares the snapshots before the first row. The export fails if such a move concerns an exported keyspace. With `--allow-incomplete`, it warns and is marked as incomplete. Writing all keys under the source's name was rejected, because the destination can already have later updates.

**Test.** `shards/export_splits_unfinished_move`.
