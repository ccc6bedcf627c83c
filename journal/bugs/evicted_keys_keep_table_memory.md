# Evicted keys kept their table memory

**Found by** an independent tester (a model).

**Symptom.** With nine tenths of its keys on disk, the store stayed at 130% of its limit, and every replica refused new keys until a restart.

**Cause.** Removing an entry only put it and its cell on free lists, and the hash index never shrank. A table was rebuilt in one step, and therefore
only while at most 32,768 keys remained. The event tables of feeds were alike.

**Fix.** Eviction compacts the tables of a keyspace in bounded steps, at any size: once a quarter of a table is free, or a sixteenth if nothing else
can be freed. Entries move to new blocks with their stamps, and each old block is freed as it empties. Cells and acknowledgements take the lowest free
index, so their arrays shrink, and sparse segments of the index are merged. A scan, a backfill or a move suspends a compaction, which later resumes
where it was.

**Cost.** No key is evicted while a table is being compacted. A compaction needs one further block of 2 MiB.

**Rejected.** Subtracting the free entries from the size of the store. They serve only their own keyspace and size, so the limit would not bound the
process.

**Tests.** `cold/evicted_keys_keep_table_memory`, `tables_shrink_at_any_size_while_updates_and_scans_interrupt_their_compaction`, and
`every_route_gives_the_state_of_the_applied_batches`, whose replicas now compact after most evictions.
