# The active sink kept a shard that only its standby could read

**Found by** an independent tester (a model).

**Symptom.** One shard failed in the active instance's region. Its prizes were not delivered, although the instance in another
region could read them.

**Cause.** A sink had one election, and the feeds of the other shards kept its leader healthy.

**Fix.** Each shard has its own election, whose key is in that shard. So a shard that is down everywhere affects no other's
leader.

**Cost.** Heartbeats for each shard. Instances of 0.4.0 know only one of the keys, so events can be delivered twice while both
releases run.

**Tests.** `shards/active_sink_without_one_shard_keeps_its_role`.
