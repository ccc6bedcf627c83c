# Survivors whose states differed in both directions never converged (K23)

- **Found by** the simulator, as `stall.concurrent_states` and as seed 604041 at `22bd2ca`.
- **Symptom:** seals stayed stuck. Survivors that restarted never finished catching up, even in an undamaged region.
- **Cause:** each survivor had batches that were in no log or cache, so neither could replay the other's, or adopt its state.
- **Fix:** the first member of the cluster surveys all members while it cannot catch up. If each lacks an entry that none can supply,
  the region refuses updates until the states are at rest. That member then merges another's state into its own, and the others adopt
  the result. It raises `logs_lost`.
- **No exact merge exists for counters.** Columns of 5 and 3 can stem from a common 0 or a common 3, and neither state tells which.
  The merge takes 5, which lowers no survivor's answer and counts nothing twice. Increments whose batches survive [are added](merge_drops_logged_increments.md). The region's writers expire, since no table has all their dots.
- **Cost:** it needs wire version 5, and every member. The region refuses updates for 3 s after the last survey.
- **Three states** of which each has a part of both others stalled at first: whichever two are merged, the third may have a greater column than the result. That member now
  adds a pin, a stream that none can supply, so it cannot adopt the result before it is merged too. That merge takes its whole region, since a first attempt
  with the changed keys alone missed its greater column. Many such members take one merge each.
- **Not covered** (by reading): a member that applies a blocked
  increment between the survey and its adoption can end with a greater column too, which the comparison of digests reports.
- **Tests:** `recovery/concurrent_states_never_converge`, `survivors_merge_states_that_differ_in_both_directions`, `increment_of_a_merged_region_is_not_counted_again`,
  `three_survivors_merge_states_that_each_have_a_part_of_both_others`.
