# Open: a corrupt state keeps answering while updates continue

- **Found** as the limit of [the fix of K50](divergent_replica_keeps_answering.md).
- **Symptom:** a log record that was changed under a valid checksum gives a wrong final value for as long as the cluster has no pause of 2 s.
- **Cause:** digests are comparable only at equal frontiers, which replicas under load never share.
- **Not built:** a hash of each batch from its origin would reveal this record at its replay, and keep a copy from
  [voting](corrupt_copy_outvotes_last_correct_copy.md). It changes every batch on the wire and on disk, and it would not cover the same fault in the
  store or in a checkpoint. No comparison can precede every answer, since a replica answers alone.
- **Unfinished attempt:** a comparison of single keys. A replica hashes a page of keys, a peer hashes them once it has applied that frontier, and
  the first hashes them again once it has applied the peer's. A key whose two local digests are equal must have that digest at the peer too. The draft
  was never connected or run. A false verdict would suspend a healthy replica, and nothing had excluded one during state deltas, merges and moves.
- **Test:** `disks/corrupt_state_answers_under_load`, which is expected to fail.
