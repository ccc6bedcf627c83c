# One batch of late increments exceeded the memory limit

**Found by** an independent tester (a model).

**Symptom.** During a partition, 800 boards of 100 KB were sealed and evicted under a limit of 8 MiB. The other side incremented each
in one pipeline. At the heal, the store grew to 82 MiB, and wins got `OVERLOADED` for 1.5 s. The peak is the size of all boards of a batch.

**Cause.** `Store::load_incremented_keys` requested and pinned every key of a batch, and the batch was joined only when all were in memory.

**Fix.** The increments are [deferred](damaged_counter_block_stalls_stream.md). Their keys are loaded in the background, at the pace of eviction, like those of any
other late update. In the script, the peak fell from 40 MiB to 7 MiB, and no win is refused.

**Cost.** The events that such increments fire arrive at the pace of those loads.

**Tests.** `cold/late_increments_exceed_memory_limit`, and `only_increments_of_cold_keys_wait_while_too_many_are_deferred`.
