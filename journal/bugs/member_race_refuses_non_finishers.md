# Increments of an existing member waited for each other in a race on a member count

**Found by** an independent tester (a model).

**Symptom.** 8,000 increments with the writers of two replicas took 23 s, and some were refused.

**Cause.** The first fix of [map_finisher_is_overtaken_in_pipeline](map_finisher_is_overtaken_in_pipeline.md) took each for a
finisher.

**Fix.** Only increments that add members count.

**Tests.** `races/member_race_refuses_non_finishers`.
