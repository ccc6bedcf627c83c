# A restored cluster omits the increments of a lost writer from the replay

- **Found** by an independent tester (a model), in the fix of [`replay_counts_forgotten_increments_twice`](replay_counts_forgotten_increments_twice.md).
- **Symptom:** a region issued a writer behind a partition, acknowledged 5 increments, and was destroyed. Their replay gets `EXPIRED` without the
  reason `not_counted`, so the runbook does not resend them, and the total is 0. Without an earlier restore, it is 5.
- **Cause:** `is_registration_lost` gave no verdict in a restored cluster, because a writer of the backup has an issuer index of the old topology.
  That flag is permanent, and the division into shards sets it too.
- **Fix:** a restored cluster gives the verdict if the replica has the restored batch of every region, and no region's table has forgotten a writer.
  Every writer of the backup is then known, whichever region its ID names.
- **Limit:** once any region of a restored cluster has forgotten a writer, before or after the backup, an unknown writer gets plain `EXPIRED`.
- **Tests:** the script of this name, and `restored_cluster_reports_an_unknown_writer_as_uncounted_only_if_all_tables_are_complete`.
