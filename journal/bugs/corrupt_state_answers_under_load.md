# Open: a corrupt state keeps answering while updates continue

- **Found** as the limit of [the fix of K50](divergent_replica_keeps_answering.md).
- **Symptom:** a log record that was changed under a valid checksum gives a wrong final value for as long as the cluster has no pause of 2 s.
- **Cause:** digests are comparable only at equal frontiers, which replicas under load never share.
- **Not built:** a hash of each batch from its origin would reveal this record at its replay, and keep a copy from
  [voting](corrupt_copy_outvotes_last_correct_copy.md). It changes every batch on the wire and on disk, and it would not cover the same fault in the
  store or in a checkpoint. No comparison can precede every answer, since a replica answers alone.
- **Test:** `wrong/corrupt_state_answers_under_load`, which is expected to fail.
