# A library does not complete a batch of results outside a dark region

**Found by** an independent tester (a model), in the fix of [`short_origin_pause_disputes_closed_round`](short_origin_pause_disputes_closed_round.md). It is open.

**Symptom.** A session wrote one statistic in a region that had just been cut off. Its batch with both results of a round with
`survives = "region"` then got `UNKNOWN`. Both libraries retried only the first fill in another region, so the round stayed pending.
The retry of the Python caller failed too. Commit `8a6bb5bc` completed the round.

**Cause.** `_find_fills_after_unknown` and `Submission::restrict_late_fills` make the later fills require the whole session token. The
request that tests for it has no query, so `may_skip_positions` skips no position of the dark region, although the round depends on none.

**Test.** `regions/batch_of_fills_stays_in_dark_region`.
