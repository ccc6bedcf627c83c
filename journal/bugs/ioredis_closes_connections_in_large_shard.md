# ioredis kept closing its connections in a large shard

**Found by** an independent tester (a model).

**Symptom.** With six replicas in a shard, over half of the waiting queries failed.

**Cause.** Each replica listed three other nodes in `CLUSTER SLOTS`, and ioredis closes its connection to a node that a reply omits.

**Fix.** All replicas name [the same master](ioredis_slot_refresh_lets_seal_pass.md), which alone gets commands. A replica that only answers queries
stays in the list.

**Tests.** `shards/ioredis_closes_connections_in_large_shard`.
