# One batch of late increments exceeded the memory limit

**Found by** an independent tester (a model).

**Symptom.** During a partition, 800 boards of 100 KB were sealed and evicted under a limit of 8 MiB. The other side incremented each
in one pipeline. At the heal, the store grew to 82 MiB, and wins got `OVERLOADED` for 1.5 s. The peak is the size of all boards of a batch.

**Cause.** `Store::load_incremented_keys` requests and pins every key of a batch, and the batch is joined only when all are in memory.
Nothing bounds their bytes. `are_reads_suspended` holds the loads back only while eviction runs, and pinned keys cannot be evicted.

**It is open,** and no fix has been attempted. The change that causes it stays, because without it the outage of one region alone fills the memory of the others.

**Test.** `cold/late_increments_exceed_memory_limit`.
