# A `MAX` overtakes a forwarded `INCRBY` in a race on a member count

**Found by** an independent tester (a model).

**Symptom.** In a map of records, one pipeline finishes a key with an increment of another replica's writer, and then another key
with a `MAX`. The later key wins 9 of 12 races.

**Cause.** `FinisherOrder` saw only increments. The increment is forwarded, and the `MAX` is logged at once.

**Fix.** In a keyspace that has a counter and an open race, every update that adds a counted member is recorded. The route of one
that is no increment is the local stream, or the home region.

**Cost.** Such a finisher waits for one more commit if it follows a finisher of another route.

**Tests.** `wrong/max_overtakes_counter_finisher`.

**Later,** release 0.4.0 withdrew the promise of pipeline order, and deleted its code. The promise [has returned](../race-order.md) with another design, and the original
script holds as `races/max_overtakes_counter_finisher`.
