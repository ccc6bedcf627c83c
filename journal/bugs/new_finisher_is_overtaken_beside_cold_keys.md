# A finisher that waits for a cold file is overtaken in its pipeline

**Found by** an independent tester (a model).

**Symptom.** With eviction and no fault, 20 to 24 of 4,000 pipelined finishers ranked behind later ones. All replicas agreed on the positions.

**Cause.** The filter of a cold file matches about 0.5% of unwritten keys. `prepare_unless_cold` defers such an update until the load, and
later finishers are logged meanwhile.

**Fix.** None was built. Deferring the request's later updates of that race is not enough: the connection's next request would overtake all of
them instead of one, and one damaged block would fail them all. The connection would also have to hold that request, and holding those of every
race [changed a winner](race_hold_changes_winner.md). What is left to try is a hold that ends once the earlier request only waits for seals.

**Tests.** `races/new_finisher_is_overtaken_beside_cold_keys`.

**Later,** release 0.4.0 withdrew the promise of pipeline order, and deleted its code. The promise [has returned](../race-order.md) with another design, and the original
script holds as `races/new_finisher_is_overtaken_beside_cold_keys`. An update that waits for a load now blocks the later finishers of its request.
