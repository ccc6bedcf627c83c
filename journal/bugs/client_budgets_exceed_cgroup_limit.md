# Slow readers took a replica beyond the limit of its control group

- **Found by** an independent tester (a model).
- **Symptom:** with `memory.max` at 1 GiB and a store of 2 MiB, 200 slow readers took 924, 927 and 1,225 MiB in three runs.
- **Cause:** the budgets for client buffers and unanswered requests were constants of 2 GiB in all. A large RESP response also counted only once it was encoded.
- **Fix:** `UsableMemory` scales them, the update queue and the connection limits, and also reads `memory.high`. The engine reserves each large response when
  it delivers it, as it did for HTTP only. The same three runs took 153, 155 and 216 MiB.
- **Rejected:** fractions that add up to 1. They would lower the capacity of the store, for peaks that need a full store, a full log and slow clients at once.
  The queues to peers stay fixed, since the window of a state delta depends on their size.
- **Cost:** the engine adds up the size of each response to queries. Under 8 GiB, clients get `OVERLOADED` sooner.
- **Tests:** `limits/client_budgets_exceed_cgroup_limit`, and the unit tests of `memory.rs`.
