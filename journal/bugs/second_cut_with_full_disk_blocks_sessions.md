# A second cut blocked the sessions of a replica that could not spool a state delta

**Found by** the project itself, as what [an earlier fix](second_cut_during_large_delta_blocks_sessions.md) left.

**Symptom.** A replica whose files were limited to 2 MiB received a delta of 100 MiB, and was cut off again. A new session got `LAGGING` for its own update.

**Cause.** With room for the delta neither in its queue nor on disk, it installed a part. Its tokens then had to cover positions that it could not reach during the cut.

**Fix.** A delta of another region is installed only once it is [complete and on disk](survivors_with_slow_disks_forget_lost_region.md). A replica without room abandons it,
and requests one from a member of its region. It may install a part of that one, whose rest needs no other region.

**Failed attempts.** Only omitting the early installation left the replica waiting for the remote source forever. Keeping every chunk in memory would bring back
[an unbounded queue](repair_queues_all_counter_chunks.md).

**Cost.** That replica catches up after its peers. A region in which no disk has room for the delta does not catch up until one has.

**Limits.** With a full inbox or a second delta, a complete delta is still installed before the entries of third regions that it covers.
Waiting [was tried](second_cut_blocks_all_sessions.md). Those two cases have no script.

**Test.** `repair/second_cut_with_full_disk_blocks_sessions`.
