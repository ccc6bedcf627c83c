# A `MAX` of a pipeline's next request overtakes a forwarded `INCRBY`

**Found by** an independent tester (a model).

**Symptom.** As [max_overtakes_counter_finisher](max_overtakes_counter_finisher.md), if the replica reads the two commands apart:
75 of 200 pairs were out of order.

**Cause.** Between requests, the pipeline held only increments of several writers.

**Fix.** It also holds an update with `AT` of a race keyspace while an unanswered one with `AT` is of the other kind: an
increment, or none.

**Cost.** One more commit for such an update.

**Tests.** `wrong/max_of_later_request_overtakes_finisher`.

**Later,** release 0.4.0 withdrew the promise of pipeline order, and deleted its code. The promise [has returned](../race-order.md) with another design, and the original
script holds as `races/max_of_later_request_overtakes_finisher`.
