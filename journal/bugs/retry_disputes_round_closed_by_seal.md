# A retry disputes the round that the `Seal` of its batch has closed

**Found by** an independent tester (a model).

**Symptom.** In a partition, one call seals a full `requires_seal` round, and then writes another value. The library retries that
in the other region, and the round ends in conflict.

**Cause.** Only an acknowledged `Fill` made a later unknown one of its key a late fill. The repeated `Seal` closes nothing at a
replica that lacks the results.

**Fix.** An acknowledged `Seal` does so too, in both libraries.

**Tests.** `ordering/retry_disputes_round_closed_by_seal`.
