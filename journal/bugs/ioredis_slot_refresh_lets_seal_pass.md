# A refresh of the slots in ioredis let a `SEAL` pass

**Found by** an independent tester (a model).

**Symptom.** In a healthy cluster, 26 of 100 keys became final without an earlier update, although the client used the function of the manual.

**Cause.** Each replica named another master in `CLUSTER SLOTS` and `MOVED`, to spread the load. A refresh therefore moved a key to another connection.

**Fix.** All replicas monitor the first three replicas of a shard by name, and name the first ready one. `cluster start` waits until they do.

**Cost.** Stock cluster clients use one replica of each shard in a region. The libraries and HTTP redirects still spread.

**Limit.** The master changes when a replica stops or starts being ready. Commands that are in flight then can still lose their order.

**Tests.** `shards/ioredis_slot_refresh_lets_seal_pass`.
