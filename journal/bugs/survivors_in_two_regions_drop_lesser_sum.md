# Survivors in two regions keep only the greater of two sums (open)

**Found by** the project itself, as the limit of [an earlier fix](merge_drops_unlogged_increments.md).

**Symptom.** A region splits, and each half reaches only one other region. One half adds 5 to a counter, and the other 3. The region is then
destroyed. If the survivors' caches have lost those batches, they converge on 5.

**Cause.** A counter has one sum for each region.

**No merge can be exact.** Let the region log a common increment `c`, and then one increment in each half, `a` and `b`. The survivors store `c + a` and `c + b`.

| History | `c` | `a` | `b` | The survivors' sums | The correct total |
|---|---|---|---|---|---|
| First | 1 | 4 | 2 | 5 and 3 | 7 |
| Second | 2 | 3 | 1 | 5 and 3 | 6 |

Both histories have the same keys, dots, timestamps and batch sizes, so the same frontiers and writer tables. Only the writer's own region records fingerprints.
Without the batches, the survivors' snapshots are therefore equal, byte for byte, and any merge gives one result for both. A result above 6 gives a wrong yes in the second,
and one below 7 loses an increment in the first.

**Nor does a bounded record help.** A survivor cannot know during the partition which prefix of each stream the other has. It would have to keep what each stream has added to each counter.
That is one sum for each stream, which changes every stored format and makes a counter grow with each restart, or else all batches of the partition, which have no bound.
A survivor that got them by a state delta never had them. The result is exact while either survivor has the batches, as with the default cache.

**Tests.** `survivors_of_histories_with_different_totals_have_equal_snapshots` checks the table above. `survivors_in_two_regions_add_their_cached_increments` passes,
and `survivors_in_two_regions_add_increments_that_their_caches_have_lost` is expected to fail.
