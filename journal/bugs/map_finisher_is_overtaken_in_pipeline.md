# A later key of a pipeline won a race on the member count of a map of counters

**Found by** an independent tester (a model).

**Symptom.** With writers of two replicas, the second key of one pipeline won 10 of 12 races.

**Cause.** `FinisherOrder` previewed a key's increments at one path only, so it missed the members that earlier increments of the
request add.

**Fix.** It counts each key's increments that add a member, and treats one as a finisher once that count covers what the stored
map lacks.

**Cost.** Repeated increments of one new member count as several, so they can wait for a commit needlessly.

**Tests.** `wrong/map_finisher_is_overtaken_in_pipeline`, `races/member_race_refuses_non_finishers`.

The first fix treated every increment after a key's first as a finisher. A second tester showed that 8,000 increments of one
existing member then took 23 s.

**Later,** release 0.4.0 withdrew the promise of pipeline order, and deleted its code. The promise [has returned](../race-order.md) with another design, and the original
script holds as `races/map_finisher_is_overtaken_in_pipeline`.
