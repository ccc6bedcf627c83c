# The order cache kept the members of evicted keys, and did not count them

**Found by** an independent tester (a model).

**Symptom.** 160 `RANK` queries added 445 MiB to the process under a limit of 60 MiB.

**Cause.** A ranking shares each member of over 22 bytes with its value, and counted only 32 bytes for it. A ranking that was being built held a clone
of an evicted value.

**Fix.** A ranking counts its long members. A key is not evicted while its ranking is being built, so that value stays counted.

**Cost.** While the value is in memory, its long members count twice, so the cache holds fewer orders.

**Rejected.** Dropping a ranking with its key. Each page of a cold board could then sort it again.

**Tests.** `cold/ranking_cache_pins_evicted_members` and `ranking_counts_the_members_that_it_keeps_in_memory`.
