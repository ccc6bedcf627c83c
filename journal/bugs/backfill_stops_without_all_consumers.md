# A backfill was said to stop unless every part of its group had a consumer

**Found by** reading. It was listed as a known issue without a test.

**Result.** It does not stop. Since [the fix for parts at several replicas](backfill_stalls_with_parts_at_several_replicas.md), a consumer without
events lets the sweep continue, and eviction defers the events of the other parts. In a test of the store with 40,000 cold rounds, the only consumer
of two parts got all of its events, with under 10,000 keys in memory.

**What remains.** The sweep repeats while that consumer polls, so it gets `LAGGING` instead of an empty page until the other parts are consumed too.

**Cost.** None, since nothing was changed.

**Tests.** `backfill_delivers_the_events_of_one_part_although_the_other_has_no_consumer`.
