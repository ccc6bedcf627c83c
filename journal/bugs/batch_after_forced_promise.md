# A replica could apply a batch that its forced promise had not covered (K16)

- **Found by** a review of the code (a model), and confirmed by a unit test. It was not shown on real processes.
- **Symptom:** after two lost logs, one replica answered from a batch that the others then dropped, and never closed that stream.
- **Cause:** a forced promise did not freeze a stream that had an unapplied `Close`, although a shorter one could supersede that. The adoption of a
  state delta ignored promises altogether.
- **Fix:** only the result of the forced ballot lifts its promise. Until then, a replica applies or adopts a batch from outside its
  log only once some member has reported it on disk, since no ballot can then discard it.
- **Rejected:** refusing an `Accept` below the applied sequence. The next ballot must adopt the value that the others have accepted.
- **Cost:** it needs wire version 5. A stream whose forced ballot is overtaken by another `Close` waits for a checkpoint of some member.
- **Tests:** `batch_after_a_forced_promise_waits_until_some_member_has_it_on_disk`,
  `refuses_a_snapshot_with_batches_that_its_forced_promise_has_not_covered`, the simulator's `applied_beyond_close`, and the model `superseded_close` in `tools/models`.
