# Survivors forgot a yes of a lost region (K5)

**Found by** the project itself, as known issue K5. An independent tester (a model) wrote its script.

**Symptom.** Every replica of eu answered yes on an update of us. Region us was destroyed, and 6 s later eu was stopped with SIGTERM. After its start, the answer was `NEVER`.

**Cause.** No replica logs the batches of other regions. The first checkpoint began 10 s after the region was unreachable, and SIGTERM wrote none.

**Fix.** One replica in each of two failure groups checkpoints as soon as a region is unreachable. A replica that shuts down checkpoints first,
unless every region is reachable and peers in two failure groups have confirmed since that they keep serving.

**Rejected.** Appending the cached batches to the log. Under load the cache need not reach back to the last checkpoint.

**Cost.** Two checkpoints per region for each partition between regions. Stopping a whole region takes a checkpoint, within `shutdown_timeout_ms`.

A crash before that checkpoint is complete is [a bug of its own](crashed_survivors_forget_lost_region.md).

**Tests.** `recovery/survivor_forgets_yes_of_lost_region`, `two_survivors_checkpoint_as_soon_as_a_region_is_unreachable`,
`survivors_keep_the_updates_of_a_region_that_is_lost_after_their_shutdown_or_before_their_crash`.
