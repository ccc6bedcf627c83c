# A replica keeps part of a state delta whose batches are lost (open)

**Found by** an independent tester (a model).

**Symptom.** After two lost disks, one replica differs from its peers for good, and so stops answering. In one run, the region was
also not ready 120 s after the loss. That did not recur in 36 further runs, so its cause is unknown: the same difference, a [known
stall](../../docs/guarantees.md#not-survived), or a regression since 0.2.0.

**Cause.** Keys are joined during a download. A forced `Close` ignores them, and the replica then drops their positions but keeps
the keys.

**Fix.** None has been tried.

**Tests.** `double/partial_delta_outlives_loss`, which is expected to fail. It reported the missing readiness as a failed setup,
and now reports it as a fault, with the alarms.

While the script is expected to fail, a replica that never starts after this loss therefore does not fail the suite here.
