# A returning region exceeded its memory limit while it applied acknowledgements

**Found by** the project's own measurement of [the outage of a region](outage_keeps_closed_keys_in_memory.md).

**Symptom.** Under a limit of 8 MiB, the stores of the returning region jumped to 23 MiB with 200,000 rounds, and to 38 MiB with 300,000.

**Cause.** A replay waits for eviction only until the replica has what its peers had at its start. The acknowledgements that had arrived since then
were all in its inbox, and it applied them at once. Each adds an entry until its cold key is loaded.

**Fix.** The entries of other regions keep waiting for eviction until that backlog has been drained once, and near the limit each turn applies less. The stores now reach 11 MiB.

**Failed attempt.** At first the backlog counted as drained once no entry was applicable. After remote entries began to wait for their sync, one run reached 25 MiB,
probably because all of them were waiting. The inbox must now be nearly empty too.

**Cost.** While memory is short, the region's sessions and seals lag for longer after its return.

A replica that restarts alone had [the same jump](restarted_replica_exceeds_memory_limit.md).

**Tests.** `cold/returning_region_exceeds_memory_limit`.
