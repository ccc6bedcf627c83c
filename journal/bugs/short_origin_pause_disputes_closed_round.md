# A short pause of a learner's origin let a library dispute a closed round

**Found by** a tester (a model), in the fix of [`learner_timeout_disputes_closed_round`](learner_timeout_disputes_closed_round.md).

**Symptom.** A batch filled the last slot of a round, and then wrote another value to it. Both updates were reported as unknown, and were retried
across a cut. The round ended in `CONFLICT`. The loss of a whole reply had the same effect.

**Cause.** The libraries restricted the retry of a fill only after an *acknowledged* one of its key. An unknown one may have closed the round as well, and
repeating it closes nothing at a replica that lacks the other slots.

**Fix.** After an unknown `Fill` or `Seal`, a later fill of that key in the batch is retried only at a replica that covers the session's token. That
replica has every slot that the caller knows of. If the fill contradicts an earlier one of its batch, it is not retried at all. Concurrent single
calls that share a request have no order, and are exempt.

**Rejected.** Holding each fill until the previous one is acknowledged costs a commit for each slot without any fault. No margin in the timeouts suffices.

**Cost.** After an unknown attempt, such a batch needs one more round trip. Across a partition, its later fills stay unknown until the heal if the
session has written on the other side, [unless the keyspace survives a region](batch_of_fills_stays_in_dark_region.md).

**Limit.** A fill can still dispute a slot of another session that its own has never seen. It could also have done so without the retry.

**Tests.** `ordering/short_origin_pause_disputes_closed_round`, and the tests named `fill_after_an_unknown_one_is_retried_only_..` in both libraries.
