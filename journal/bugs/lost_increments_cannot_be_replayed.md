# The increments of a lost region cannot be replayed under their dots (open)

**Found by** an independent tester (a model).

**Symptom.** Every replayed increment got `WRONGREGION`, which named a region that no longer existed. No reply told which had survived.

**Cause.** A writer is valid only in the region of its issuer.

**Partial fix.** Once that region has no member and no open stream, its table of dots is final. Another region then replies `DUPLICATE` to a dot that
has counted, and `not_counted` to any other, which the operator sends again with a new writer.

The old dot gets `not_counted` forever. The runbook's "return to step 1" therefore sent such an increment under a third dot, and counted it
twice. It now says to record the new dot, and to use only that from then on. No replica can enforce this.

**A handover was designed, and not built.** The region with the oldest genesis stream would register the writer under its own ID, as after a restore.

- The heir's table is bounded, so it may adopt a writer only while it has forgotten none since the loss. After 20,000 new writers, the reply would be
  a plain `EXPIRED`, where the lost region's final table still gives `not_counted`. Increments that can be replayed today would be lost, unless
  adopted writers are never forgotten, which needs another table format and a bound on invented IDs.
- In the script's second cluster, one failure group survives. Its stream is the successor in the lossy `Close`, and resumes the writers once the
  region has new members. It can commit nothing, so it cannot log a handover. That needs a `Close` whose successor is in another region.

**Tests.** `recovery/lost_writer_is_redirected_to_destroyed_region`, and `recovery/lost_increments_cannot_be_replayed`, which is expected to fail.
