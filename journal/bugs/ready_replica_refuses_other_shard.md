# Just after `cluster start --shards`, a replica refused the keys of another shard

**Found by** an independent tester (a model), at `75b4de3f`. It is the likely cause of a failure of `test_shards_transcript_gives_the_documented_replies`, whose output did not have the reply.

**Symptom.** In about one start of ten on a busy machine, the first command got `shard_unavailable` instead of `MOVED`.

**Cause.** A monitor that dials before the other shard listens waits 250 ms. `cluster start` waited only for each replica's own readiness.

**Fix.** `cluster start` and `cluster restart` also wait until each replica that they have started reaches every shard. The listing of shards has a field for that.
`/ready` does not depend on other shards, because one shard's outage must not take the others out of a load balancer.

**Cost.** A start with shards takes up to 250 ms longer.

**Tests.** `shards/ready_replica_refuses_other_shard` did not fail in over 400 starts of the unfixed program on a saturated machine, where the start's own polling is slower
than the window. A replica's log did show readiness 65 ms after it listened. `shards/start_returns_before_late_shard_route` widens the window, and failed without the fix.
