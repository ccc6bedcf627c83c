# A restart dropped the batches that survivors keep for each other

**Found by** reading, as the limit of [an earlier fix](survivors_lack_different_streams_of_dark_region.md).

**Symptom.** Two regions were each ahead in another stream of a dark one. After a checkpoint and a restart of their replicas, they no longer converged.

**Cause.** The early batches were only in memory. A checkpoint had the last batches of the cache, and a start put those into the cache alone.

**Fix.** The recent batches of a checkpoint include the early ones, and a start keeps those that are still early. The format is unchanged: release 0.4.0 loads them into its cache.

**Cost.** While a replica lacks a part of another region, its checkpoints grow by its early batches, and need that much more memory while they are encoded.

**Limit.** A checkpoint stores at most 256 MiB of them, since its first chunk is limited to 1 GiB. By default, one dark region leaves about 96 MiB at most.

**Test.** `survivors_keep_the_early_batches_of_a_dark_region_across_a_restart`, with a mutation.
