# A silent shard blocks half of the `call` commands of ioredis (open)

**Found by** an independent tester (a model).

**Symptom.** While shard 1 is frozen, about half of the updates of shard 0 get no reply.

**Cause.** `call` sends each command to a random master. ioredis has no timeout by default, and reads the slots again only after a redirect or a
failed command, neither of which occurs.

**Fix.** None.

**Failed attempt.** `CLUSTER SLOTS` now lists the answering replica for a shard without a reachable one. That reaches only a client that reads the
slots again, and 55 of 100 updates still got no reply. A healthy replica could force that only by failing commands, which would reorder
those of other clients. `sendKeyedCommand` in the manual sends no command to another shard.

**Tests.** `shards/frozen_shard_blocks_ioredis_for_other_shard`, which is expected to fail.
