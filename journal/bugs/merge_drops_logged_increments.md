# A merge of two states dropped increments that both survivors had logged

- **Found by** the simulator, as seed 9302215 at `e46e094`: a counter ended at 5,206, and not 5,252.
- **Symptom:** after the loss of two failure groups, a survivor acknowledged an increment of 46 with two copies. It was then lost.
- **Cause:** each survivor lacked a batch that no log had, so it could not apply the other's later batches, which retired that
  stream. Their [merge](concurrent_states_never_converge.md) took the greater column, and so dropped all increments of the other side, also those in the logs.
- **Fix:** the survey collects, from every log, cache and inbox, the batches that only one of the two states has applied. Each
  state's columns get the other's increments from those, and the greater sum is taken. Both sums are at most the true one.
- **What has no fix:** if each side has incremented one counter in a batch that no longer exists, the lesser of those two amounts is lost.
  Columns of 5 and 3 can stem from a common 0 or a common 3. Truncation cannot remove the batches of both sides, so the result
  lacks no more than the increments whose logs were lost.
- **Cost:** one more survey of 0.5 s before a merge, and one for each MiB of batches. The first member holds those in memory, and joins
  them in two turns. `QueryRegion` and `ReportRegion` of wire version 5 have one more field each.
- **Tests:** `recovery/merge_drops_logged_increments`, `merge_keeps_the_increments_that_a_survivor_has_logged`. The script depends on timing:
  at `128832b` it failed in 5 of 8 runs, and the simulator test fails under either of its mutations.
