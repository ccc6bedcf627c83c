# One silent failure group made a shard unavailable

**Found by** an independent tester (a model).

**Symptom.** For up to 8 s, other shards replied `shard_unavailable`, although 12 of 18 replicas worked.

**Cause.** The monitors took consecutive names, which can all be in one failure group.

**Fix.** Two further monitors move to failure groups that have no ready target yet. They know the groups from the topology file, so the exchange
format is unchanged.

**Cost.** Up to five connections to each shard, instead of three.

**Limit.** A replica does not know the group of a member that its topology file lacks, and treats that as a group of its own.

**Tests.** `shards/frozen_group_makes_shard_unavailable`.
