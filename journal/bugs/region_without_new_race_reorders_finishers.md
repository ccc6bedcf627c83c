# A region that had not learnt of a race ignored the tokens of its finishers

**Found by** an independent tester (a model), in the first version of [the token rule](../race-order.md).

**Symptom.** A region was cut off just after a new race had become final in another. A session from there finished 20 keys in it, and 19 of the
20 pairs were inverted after the heal.

**Cause.** The origin skipped the wait for the token's catalog, since that region was unreachable. It knew no race, so it refused nothing.

**Fix.** A change is final only after every counted origin has applied its proposal. An origin that is behind a token's catalog therefore reads the
proposals, and refuses that session's updates to a keyspace to which one adds a race.

A minority whose streams were closed before the proposal does not have it, which needed [another fix](minority_without_new_race_reorders_finishers.md).

**Tests.** `races/region_without_new_race_reorders_finishers`.
