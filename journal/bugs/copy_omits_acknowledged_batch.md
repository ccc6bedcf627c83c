# A log counted as copied without its last acknowledged batch

**Found by** the project itself, as a limit of [an earlier fix](second_disk_lost_before_copy.md). An independent tester (a model) wrote its script.

**Symptom.** With the third replica down, an origin acknowledged the 100th win and lost its disk. Its mirror lost its own 10 s later. `schema seal` turned the yes into `NEVER`, with no alarm.

**Cause.** The mirror had logged the batch, and never learned of its commit. The wiped origin copied what the mirror had applied, and recorded its log as copied.

**Fix.** That record waits while the peer [reports](../rollback-witnesses.md) more logged batches of an open stream than this replica has (wire version 6).

**Cost.** The alarm also follows if that batch was never acknowledged, which no survivor can know. `check-restart` does not pass in that state.

**Tests.** `recovery/copy_omits_acknowledged_batch`, `log_counts_as_copied_only_with_the_batch_whose_commit_its_replica_never_learned`.
