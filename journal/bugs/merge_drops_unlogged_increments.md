# A merge of two states drops the lesser of two increments that no log has (open)

**Found by** the project itself, as what the fix of [merge_drops_logged_increments](merge_drops_logged_increments.md) left.

**Symptom.** A region of six splits. One side adds 5 to a counter, and the other 3. The two logs of each batch are lost, four disks in all. The survivors converge on 5, and not 8.

**Cause.** A counter has one sum for each region. Survivors with sums of 5 and 3 and the same two frontiers also result from a common 3, an increment of 2 on one side, and an update to another key on the other.
The correct result is then 5, so no function of the sums and the frontiers is correct in both cases.

**Designs that were examined, and not built.**

- Adding the sums, or their growth since a checkpoint of either survivor, counts common increments twice. That gives a yes that no update justifies, and fires triggers.
  It is exact only from a state at the meet of the two frontiers, which no replica keeps.
- The writer tables show which dots only one side has applied, but keep only a hash of each recent increment, from which no key or amount can be read.
- One sum for each stream is exact. It changes every stored format, and a counter would grow with each restart.

**What holds.** No survivor's answer decreases, and nothing counts twice. Only increments whose two logs were lost are missing.

**Tests.** `recovery/merge_drops_unlogged_increments`, which is expected to fail.
