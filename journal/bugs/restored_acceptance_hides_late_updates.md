# An acceptance in the backup hides the late updates of a restored cluster

- **Found** by an independent tester (a model).
- **Symptom:** a cluster accepted the late updates of a destroyed region, and was restored to the same topology. That region was declared destroyed
  again, acknowledged 100 wins, and exited at the heal. No member raised `logs_lost`.
- **Cause** (from reading the code): the loss record of late updates has a stream ID that depends only on two replica IDs. `format_acceptance_key` in
  `crates/replica/src/state/loss.rs` has no cluster ID, unlike `format_removal_key`, so the key of the backup accepts the new loss.
  The ID of a genesis stream is the same in every cluster too.
- **Fix:** that of [`second_late_updates_raise_no_alarm`](second_late_updates_raise_no_alarm.md), which also skips a record whose key came from the backup. It has no cost.
- **Rejected:** the cluster ID in every acceptance key. A restored cluster would reopen the losses that it has accepted, and with them final keys.
- **Limit:** if a genesis stream closes with a loss in both clusters, the earlier acceptance still covers that one stream.
- **Test:** `recovery/restored_acceptance_hides_late_updates`.
