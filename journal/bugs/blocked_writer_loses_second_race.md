# A writer that was blocked in one keyspace lost a race in another

**Found by** an independent tester (a model).

**Symptom.** The later key of one request won 12 of 12 races.

**Cause.** An attempt at [blocked_race_finishers_expire](blocked_race_finishers_expire.md) also blocked the writer's increments in
other keyspaces, but let other writers' finishers pass them there.

**Fix.** That attempt was undone.

**Tests.** `wrong/blocked_writer_loses_second_race`.

**Later,** release 0.4.0 withdrew the promise of pipeline order, and deleted its code. The promise [has returned](../race-order.md) with another design, and the original
script holds as `races/blocked_writer_loses_second_race`.
