# A merge of two states drops the lesser of two increments that no log has

**Found by** the project itself, as what the fix of [merge_drops_logged_increments](merge_drops_logged_increments.md) left.

**Symptom.** A region of six splits. One side adds 5 to a counter, and the other 3. The two logs of each batch are lost, four disks in all. The survivors converge on 5, and not 8.

**Cause.** A counter has one sum for each region. Survivors with sums of 5 and 3 and the same two frontiers also result from a common 3, an increment of 2 on one side, and an update to another key on the other.
The correct result is then 5, so no function of the sums and the frontiers is correct in both cases.

**Designs that were examined, and not built.**

- Adding the sums, or their growth since a checkpoint of either survivor, counts common increments twice. That gives a yes that no update justifies, and fires triggers.
  It is exact only from a state at the meet of the two frontiers, which no replica keeps.
- The writer tables show which dots only one side has applied, but keep only a hash of each recent increment, from which no key or amount can be read.
- One sum for each stream is exact. It changes every stored format, and a counter would grow with each restart.
- Keeping every untruncated batch of the region in memory and in checkpoints is bounded only by the log limit.

**Fix.** All batches of one side suffice, and those of a minority are bounded. A replica that reaches no majority logs the batches of its region that it
applies, from three failure timeouts before the detection. The majority then replays them, and no merge is needed. Checkpoints also keep the cached batches of other
regions that finality has not passed, up to `minority_backlog_bytes`.

**Limit.** The lesser amount is still lost if both survivors lack their batches: because they got them by a state delta, or because their caches have lost them
while they reached a majority or were in another region.

An independent tester (a model) showed two more gaps:

- `recovery/minority_copies_after_gap_are_lost` failed in 5 of 7 runs, after a restart of every replica. It held 3 of 3 times with checkpoints 0.5 s apart.
  No disk had the batches between the survivor's checkpoint and its first copy. It now copies those from its cache. If the cache lacks some, or the
  checkpoint lacks a `Close`, it writes a checkpoint. That alone would have left a window as long as a checkpoint of the whole store.
- In a split of three against three, the side that wins the tie logged no copies. Two lost disks there and a restart of the third replica lost increments in 5 of 5 runs.
  Now only a strict majority logs none. The winner's writes are not bounded, so its copies stop at a quarter of the log, and those of a minority at three quarters.

**Sessions.** In seed 50018274 at `a359362`, a process had applied both sides, and a session read the exact sum, 754. After a power loss, the merge
of two checkpoints gave 735, at positions that covered the token. If both inputs have updates that no batch supplies, the merge now marks the excess of one as
[stale](../stale-streams.md). That also ends the sessions that saw only this input. Telling those apart would take a test of whole tokens instead of single positions.

**Tests.** `recovery/merge_drops_unlogged_increments`, `survivors_keep_the_increments_that_they_have_only_applied`,
`either_half_of_a_region_can_replay_its_copies_after_a_power_loss`, `survivors_merge_states_that_differ_in_both_directions`.

**Wrong guess.** Four older simulations turn the cache off, so that no replica can supply a batch, and they failed once the copies could. Changing the
partitions of one of them did not restore its scenario. They now keep their steps, and set `minority_copy_bytes` to 0.
