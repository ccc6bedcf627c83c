# Survivors in two regions keep only the greater of two sums (open)

**Found by** the project itself, as the limit of [an earlier fix](merge_drops_unlogged_increments.md).

**Symptom.** A region splits, and each half reaches only one other region. One half adds 5 to a counter, and the other 3. The region is then
destroyed. If the survivors' caches have lost those batches, they converge on 5.

**Cause.** A counter has one sum for each region. The survivors' two sums and frontiers also result from a common 3 and an increment of 2, so
no merge of them is correct in both cases.

**Why it stays.** The result is exact while either survivor has the batches, as with the default cache. A survivor that got them by a state delta
never had them, and keeping the others has no bound during a partition. Only one sum for each stream is exact, which changes every stored
format and makes a counter grow with each restart.

**Tests.** `survivors_in_two_regions_add_their_cached_increments`, and `survivors_in_two_regions_add_increments_that_their_caches_have_lost`,
which is expected to fail.
