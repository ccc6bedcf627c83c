# A start dropped a saved state delta at the memory limit

**Found by** reading, as what [an earlier fix](survivors_with_slow_disks_forget_lost_region.md) left.

**Symptom.** A replica with 35,001 keys of another region restarted with 4,500. It would have regained the saved entries, but not the 20,000 keys of the delta.

**Cause.** The replay stops near the memory limit, and the running replica resumes only its entries. A delta whose base was not reached by then was dropped.

**Fix.** Beyond the limit, the replay still applies the entries that the base of a saved delta may include, and installs that delta.

**Rejected.** An installation by the running replica would have to be coordinated with its transfers, pauses and checkpoints.

**Cost.** Such a start exceeds `memory_limit_bytes` by those entries, until finality allows their eviction. It needs a crash between a delta and the next checkpoint.

**Limit.** The file `replay.marker` exists meanwhile. If that start is killed, the next one stays within the limit and drops the delta, because a replica that runs out of memory at every start serves nothing.

**Tests.** `start_installs_a_state_delta_whose_base_exceeds_the_memory_limit`, with a mutation, and `start_stays_within_the_memory_limit_after_one_that_has_ended_beyond_it`.
