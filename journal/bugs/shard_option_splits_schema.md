# `--shard` split a keyspace between shards for good

**Found by** an independent tester (a model), at `75b4de3f`.

**Cause.** `schema apply --shard 1` accepted a definition that contradicted shard 0, and `cancel-move --shard 1` cancelled a move that shard 0 had finished. With one selected shard, the command consulted no other.

**Fix.** `check_shard_option` lets another shard take only a definition that shard 0 has, a move whose source shard 0 no longer has, and the cancellation of a move that shard 0 cannot finish. Shard 0 cannot move a keyspace alone while another shard has it. Every reachable shard validates an addition, a seal or a retirement, whatever `--shard` selects.

For clusters that are already split, a seal or a move first adds its keyspace to the shards that lack it, a retirement skips those, and `move --shard` can join two names in a third. `reunites_shards_with_different_schemas` tests that.

**Cost.** Those commands need shard 0 with `--shard` too, and wait for a shard that hangs.

**Test.** `shards/shard_option_splits_schema`.
