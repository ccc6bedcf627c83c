# One lost disk took the source of the repair beyond its control group

**Found by** an independent tester (a model).

**Symptom.** With `memory.max` at 256 MiB, a source reached between 270 and 290 MiB.

**Cause.** The default budgets left no room for the buffers of a state delta, which follow `inbox_bytes`. The shares of those buffers and of
free memory in the allocator were not measured separately.

**Fix.** That of [the default budgets](default_budgets_exceed_cgroup_with_full_store.md). A source now peaks at 183 MiB, and at 390 MiB with
twice the memory and data.

**Tests.** `repair/source_of_empty_replica_exceeds_cgroup_limit`.
