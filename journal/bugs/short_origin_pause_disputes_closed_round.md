# A short pause of a learner's origin lets a library dispute a closed round

**Found by** a tester (a model), in the fix of [`learner_timeout_disputes_closed_round`](learner_timeout_disputes_closed_round.md). It is open, and no fix was attempted.

**Cause.** The origin counts the forwarded timeout from its own receipt, and the committed fill shares a reply with the late one. No margin suffices. The libraries could hold the second fill until the first is acknowledged.

**Test.** `short_origin_pause_disputes_closed_round`, which is expected to fail.
