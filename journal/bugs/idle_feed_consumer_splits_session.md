# An idle feed consumer in a cut-off region blocked the queries of its session

**Found by** a tester (a model), in the fix of [`python_feed_stays_in_dark_region`](python_feed_stays_in_dark_region.md).

**Symptom.** After one poll of an empty feed, the session's ordinary queries got `LAGGING` until the heal.

**Cause.** The library asked another region, and joined that reply's token into the session.

**Fix.** An empty page from outside the region of the first attempt reveals no event, so neither library joins its token. In Python, it also moves
only the session's later feed reads to that region.

**Limit.** A page with events still joins the session to the other side, because its next query must reflect those events. After an empty page from
there, the first region can deliver an event that the other has acknowledged, which at-least-once delivery permits.

**Test.** `regions/idle_feed_consumer_splits_session`.
