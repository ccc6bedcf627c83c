# A crash before the first checkpoint carried a batch into another history

**Found by** the project itself, as a limit of [an earlier fix](empty_replica_merges_two_histories.md). An independent tester (a model) wrote its script.

**Symptom.** An empty replica logged a win of one history and crashed. It restarted beside another history, whose replicas then answered yes for that win.

**Cause.** Only a checkpoint, or the `Close` of the genesis stream in the log, named the history of a directory.

**Fix.** The log thread writes the file `history.ids` before the first record that follows a binding, and a start binds to it.

**Rejected.** A log record. It would need a new wire version, and would have to be written again at each truncation.

**Cost.** One small write for each region in the life of a directory, and one directory sync at each start.

**Tests.** `membership/early_crash_merges_two_histories`.
