# A library did not complete a batch of results outside a dark region

**Found by** an independent tester (a model), in the fix of [`short_origin_pause_disputes_closed_round`](short_origin_pause_disputes_closed_round.md).

**Symptom.** A session wrote one statistic in a region that had just been cut off. Its batch with both results of a round with
`survives = "region"` then got `UNKNOWN`. Both libraries retried only the first fill in another region, so the round stayed pending.
The retry of the Python caller failed too. Commit `8a6bb5bc` completed the round.

**Cause.** `_find_fills_after_unknown` and `Submission::restrict_late_fills` made the later fills require the whole session token. The
request that tested for it had no query, so `may_skip_positions` skipped no position of the dark region, although the round depends on none.

**Fix.** Both libraries test each keyspace by itself, with a `FILLED` query of one of its keys. The replica then waits only for the positions
that the keyspace depends on. An ordinary keyspace still needs the whole token.

**Cost.** One request for each keyspace. Python sends them in sequence, and a lagging replica takes up to 2 s for each.

**Limit.** An access token without the `read` right gets `NOPERM`. The library then tests the whole token as before, so its later fills
wait for the heal.

**Tests.** `regions/batch_of_fills_stays_in_dark_region`, `test_coverage_of_the_session_is_checked_for_each_keyspace`.
