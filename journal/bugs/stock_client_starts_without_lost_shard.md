# `CLUSTER SLOTS` had a gap after a shard lost a region

**Symptom.** Once all replicas of one shard in a region were declared destroyed, redis-py connected to no shard of that region.

**Cause.** The reply listed an unreachable member in order to cover every slot. With no member left, it omitted the range.

**Fix.** The answering replica names itself for that range, and refuses its keys with `shard_unavailable`.

**Test.** `tests/faults/shards/stock_client_starts_without_lost_shard.py`.

`CLUSTER SHARDS` and `NODES` still omitted such a shard. They now list its slots under a failed master without an address, as Redis does for a node
whose address it has lost. The script checks all three replies.
