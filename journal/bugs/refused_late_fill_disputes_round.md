# The retry of a refused `Fill` disputes the round that its batch has closed

**Found by** an independent tester (a model).

**Symptom.** In a partition, a batch closes a round and writes another value to it. That one is refused, the library retries it in
the other region, and the round ends in conflict.

**Cause.** Only an unknown `Fill` counted as a late one. The refusal came from
[late_update_refuses_other_keys](late_update_refuses_other_keys.md).

**Fix.** After an acknowledged `Fill` or `Seal` of its key, every retry of a `Fill` goes only to a replica that covers the token
of that acknowledgement.

**Cost.** One more round trip for such a retry.

**Tests.** `ordering/refused_late_fill_disputes_round`.
