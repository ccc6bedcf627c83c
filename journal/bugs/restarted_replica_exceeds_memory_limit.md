# A replica that restarted alone exceeded its memory limit while it applied acknowledgements

**Found** by reading, as what [the fix for a returning region](returning_region_exceeds_memory_limit.md) left.

**Symptom.** Under a limit of 8 MiB, a replica that restarted during the backfill of 300,000 cold rounds reached 38 MiB.

**Cause.** Once a replica had caught up with the start of its peers, it never delayed the entries of its own region. It applied all acknowledgements that
had arrived since at once, and each adds an entry until its cold key is loaded.

**Fix.** Until that backlog is drained, those entries wait for eviction too while the store is above 110% of its limit. The store now reaches 11 MiB.

**Cost.** During that wait, the replica's sessions lag and its acknowledgements are late. It refuses most updates at that size anyway.

**Test.** `cold/restarted_replica_exceeds_memory_limit`.
