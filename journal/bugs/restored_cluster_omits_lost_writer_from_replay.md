# A restored cluster omits the increments of a lost writer from the replay

- **Found** by an independent tester (a model), in the fix of [`replay_counts_forgotten_increments_twice`](replay_counts_forgotten_increments_twice.md). It is open.
- **Symptom:** a region issued a writer behind a partition, acknowledged 5 increments, and was destroyed. Their replay gets `EXPIRED` without the
  reason `not_counted`, so the runbook does not resend them, and the total is 0. Without an earlier restore, it is 5.
- **Cause:** `is_registration_lost` in `crates/store/src/deduplication/writers/validation.rs` requires `!is_restored()`. That flag is permanent, and
  the division into shards sets it too. The runbook promises the reason for every increment that has not counted.
- **Test:** `recovery/restored_cluster_omits_lost_writer_from_replay`.
