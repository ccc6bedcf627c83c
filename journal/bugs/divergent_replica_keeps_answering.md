# A replica that differed from its peers kept answering (K50)

- **Found** as a known issue of 0.2.0. An independent tester (a model) wrote the script.
- **Symptom:** after a log record was changed under a valid checksum, one replica raised `digest_mismatch`, stayed routable, and gave another
  final value than its two peers.
- **Cause:** `Auditor::check_report` only raised the alarm.
- **Fix:** a replica answers each first report of a digest with its own, and after a difference reports to all peers. Each failure group votes.
  - An outvoted replica stops serving queries, updates, backups and state deltas at once. The file `diverged.marker` keeps that across restarts.
    In a first version it also repaired itself, which [could lose data](corrupt_copy_outvotes_last_correct_copy.md).
  - In a tie, both sides stop serving after 3 s, until another failure group decides, or the other replica is removed or loses its log.
  - A replica that has stopped serving also supplies no batch with a payload. In a first version it did: a returning third replica fetched the corrupt
    batch, and outvoted the correct replica. A third replica that lacks an update therefore decides no tie, and an operator must.
- **Cost:** a region of three with one replica down and one corrupt serves nothing. An idle pair exchanges one more message.
- **Limit:** digests are compared only after 2 s without updates, so answers before that cannot be prevented.
- **Tests:** `disks/divergent_replica_keeps_answering`, `disks/divergent_replica_is_repaired`.
