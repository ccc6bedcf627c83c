# An idle feed consumer in a cut-off region blocks the queries of its session

**Found by** a tester (a model), in the fix of [`python_feed_stays_in_dark_region`](python_feed_stays_in_dark_region.md). It is open, and no fix was attempted.

**Cause.** The library asks another region, and joins that reply's token into the session. The earlier bug left prizes unpaid, so that fix stays.

**Test.** `idle_feed_consumer_splits_session`, which is expected to fail.
