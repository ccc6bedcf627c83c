# The survivors of an outage filled their memory with closed keys

**Found by** an independent tester (a model).

**Symptom.** While another region was down, fills were refused after about 100,000 rounds under a limit of 8 MiB, and increments after about
8 MB of closed boards.

**Cause.** No closed key becomes final. A round kept its entry for the event that it would fire, and a key with counters keeps its whole
value.

**Fix.** Rounds are fixed. If finality is 2 s behind and nothing else can be freed, eviction reopens the sweeps of the groups with an
outcome trigger. A sweep leaves keys that are not final on disk while memory is short, and is repeated once the first of them is final.
Until then `FEED` replies with an empty page, since no event is due.

A closed key with counters can still get an increment, which is not a join and needs the record. From wire version 7 on, such a key leaves memory above the
threshold, and its increments are [deferred](damaged_counter_block_stalls_stream.md) until it is loaded. A backup that includes logged batches, and a merge
of two states, wait for the loads of their incremented keys.

**Rejected designs.** Evicting only the columns of reachable regions is unsafe, because the replay after a loss adds to those. A blocking read leaves no way to
continue if the block is damaged.

**Cost.** After the outage, those events arrive at the pace of a backfill, and the group's cursors restart.

**Tests.** `cold/outage_keeps_closed_keys_in_memory`, `rounds_that_wait_for_finality_move_to_disk_and_fire_once_it_resumes`,
`late_increment_waits_for_the_load_of_its_closed_key` and `late_increment_counts_in_a_closed_key_that_has_left_memory`. No test aims at the waits of the backup and of the merge.

## At ten times the size

The survivors took 1.3 million rounds with a store of 6 MiB, and delivered every event after the outage. But each acknowledgement loads its
key at every replica, and the returning region applies those of its whole catch-up at once. With 400,000 rounds, its stores jumped to
48 MiB and stayed there while the consumer ran. A load was charged for an entry that already existed, so loads were suspended too early.
With that corrected, and a replay waiting for such loads, the stores shrink again within seconds. The jump itself had [another cause](returning_region_exceeds_memory_limit.md).
