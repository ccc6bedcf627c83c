# An edit of the file kept `schema rotate` from completing a period

**Found by** an independent tester (a model), at `75b4de3f`.

**Cause.** A shard that had missed a period got it from the current file. Shard 0 then rejected an added group, and a removed group was missing in one shard.

**Fix.** `copy_missing_keyspace` takes the definition from the first shard that has the keyspace. The file defines only periods that no shard has.

**Test.** `shards/edited_rotation_file_splits_period`.
