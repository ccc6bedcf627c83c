# Reading cold keys made other updates fail

**Found by** an independent tester (a model).

**Symptom.** One connection that read cold rounds took the store to 235 MB under a limit of 32 MiB, and nearly all updates of another got
`OVERLOADED`.

**Cause.** Loads for queries never waited for eviction, a job loaded 128 keys of any size, and the loaded keys counted toward the limit.

**Fix.** Keys that requests load above the eviction threshold are a cache, of which 22% of the limit causes no refusal. While it is full and the store
is over 88%, further loads wait for eviction. A job stops after about 1/256 of the threshold.

A first version let urgent eviction free a key before the update that had requested it was validated again. A loaded key now stays for a second,
unless the cache is full.

**Cost.** A request whose cold keys together exceed that cache can get `LAGGING` for some of them. If other data fills the limit, the store can reach
about 122% of it.

**Tests.** `cold/cold_reads_refuse_other_updates` and `loads_for_queries_wait_for_eviction_and_cause_no_memory_pressure`.
