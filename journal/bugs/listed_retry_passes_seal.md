# The caller's retry passes an acknowledged seal

**Found by** an independent tester (a model).

**Symptom.** In a region cut, a batch of `Max`, `Seal`, `Max` ended with the last update unknown. The caller's retry of it was
accepted in the other region, and changed the final value. Both libraries did this.

**Cause.** The libraries repeat the `Seal` in their own retries, but the retry for the caller had only the update.
`listed_retry_disputes_closed_round` had fixed that for a `Fill` alone.

**Fix.** The caller's retry of any update after an acknowledged `Seal` carries a token that covers the seal, and is sent only to a
replica whose state covers it.

**Cost.** Such a retry takes one more round trip, and stays unknown while no such replica is reachable.

**Tests.** `ordering/listed_retry_passes_seal`, and `retry_of_an_update_after_a_seal_is_sent_only_to_a_replica_that_has_the_seal`.
