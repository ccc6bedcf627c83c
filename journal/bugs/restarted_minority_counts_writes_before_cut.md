# A restarted minority counted the writes from before the cut

- **Found by** an independent tester (a model), in release 0.4.0.
- **Symptom:** a restarted origin refused updates with `minority_backlog`, although its side had written nothing during the cut.
- **Cause:** a process that started in a minority estimated the time of the cut from the streams of the unreachable members. Learners have none, so it counted its whole log.
- **Fix (wire version 7):** each replica of a minority stores its baseline, the region's applied bytes at the cut (`crates/replica/src/membership/minority_baseline.rs`). A process that starts in a
  minority takes the greatest one of its file and its reachable peers. If none has one, nothing was written, and the count starts at 0.
- **Cost:** two messages, and one small file write at each end of a cut. Wire version 6 keeps the estimate.
- **Tests:** the script of this name, and `limit_excludes_the_writes_from_before_the_cut_after_a_restart`.
