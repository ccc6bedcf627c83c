# With default settings, a replica took more memory than its control group had

**Found by** an independent tester (a model).

**Symptom.** With `memory.max` at 256 MiB, a full store and slow readers took a replica to between 310 and 350 MiB.

**Cause.** The default fractions added up to more than 1. None covered the fixed overhead of a process. The allocator kept free memory for
up to 10 s, and in a partition for a minute.

**Fix.** The fractions of everything but the store now apply to the half that the store leaves. Below 512 MiB, the store also gives up the
fixed overhead: it has 64 of 256 MiB. From 70% of the usable memory on, the allocator returns free pages every 100 ms, and prepares none for
a repair. The script now peaks at 209 MiB, and at 440 MiB with twice the memory. The queues to peers still have fixed limits, and each
further region adds a cache.

**Cost.** Below 16 GiB of memory, the default log, inbox, caches and client budgets are up to half as large, so refusals and state deltas
begin earlier.

**Tests.** `limits/default_budgets_exceed_cgroup_with_full_store`, and `scales_defaults_and_keeps_configured_values`.
