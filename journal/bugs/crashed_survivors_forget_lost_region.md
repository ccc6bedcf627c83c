# Survivors that crashed soon after the loss of a region forgot its last updates (K5, K49)

**Found by** the project itself, as what the fix of [survivor_forgets_yes_of_lost_region](survivor_forgets_yes_of_lost_region.md) left.

**Symptom.** A key won a race with a win from us. Region us was destroyed, and eu crashed within a second. The key kept its position without an event.

**Cause.** A region had the batches of other regions only in memory until its next checkpoint, which takes seconds at 30 million keys.

**Fix.** One member in each of two failure groups appends every remote entry that it has applied to the files `remote-N`: written within 20 ms, and synced within 100 ms more.
A start applies them again, and a checkpoint deletes them. They are apart from the log, whose segments wait for the checkpoints of a majority, and whose batches stay in memory.

**Cost.** It needs wire version 5. With two regions of three on one busy machine at 200,000 updates/s, each of the two wrote 9.4 bytes for each remote update, and took 5% more CPU than the third
replica, against 1% without the change (one run each). That machine was too noisy to compare latencies. By extrapolation, each writes 15 MB/s at peak load, and checkpoints about every 70 s, at 1 GiB.
A start applies up to that much. None of this was measured at 200 machines. A cluster of one region writes nothing.

**Later.** An answer did not wait for that write, so the last batches could still be lost. Every replica now [syncs them first](survivors_with_slow_disks_forget_lost_region.md).

**Tests.** `recovery/crashed_survivors_forget_lost_region`, `survivors_keep_the_updates_of_a_region_that_is_lost_together_with_their_power`.
`recovery/power_loss_contradicts_no_answer` shows that survivors whose disks skip syncs raise `logs_lost`,
answer no `NEVER` before `accept-loss`, and accept the replay.
