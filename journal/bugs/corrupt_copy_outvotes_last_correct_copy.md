# Two copies of a corrupt state made the correct replica delete its own

- **Found by** an independent tester (a model), in the first fix of [K50](divergent_replica_keeps_answering.md). No release had it.
- **Symptom:** under load, a returning replica fetched a corrupt batch. The two then outvoted the only correct replica, which quarantined its state,
  copied the wrong one, and deleted the quarantine.
- **Cause:** the vote counted a copy as independent evidence, and its result was trusted enough to discard a state.
- **Fix:** the vote only decides who answers. An outvoted replica keeps its state until an operator empties its directory.
- **Rejected:** repairing the replica and keeping its quarantine for good. The correct replica would then change its own final answers.
- **Cost:** a corrupt replica needs an operator.
- **Limit:** the wrong majority keeps answering, as in 0.2.0. No replica can tell a copy from an original without a checksum from the origin in each batch.
- **Tests:** `disks/corrupt_copy_outvotes_last_correct_copy`, `disks/divergent_replica_is_repaired`.
