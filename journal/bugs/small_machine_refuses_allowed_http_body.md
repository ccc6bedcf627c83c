# A small machine refused an allowed HTTP body forever

**Found by** an independent tester (a model), as a regression of [the default budgets](default_budgets_exceed_cgroup_with_full_store.md).

**Symptom.** An idle replica with 512 MiB replied 429 to every attempt with a body of 2.8 MB.

**Cause.** A body reserves 16 times its size, chunk by chunk. Once its own share had filled the budget of 32 MiB, its next chunk was refused.

**Fix.** Up to 64 MiB of a body's own share, the estimate for the largest body, do not count against it. It grows while the shares of all
other clients are below the budget, so only one body exceeds it.

**Cost.** The client buffers can exceed their budget by 64 MiB while such a body is read and parsed. A body of unusually short or nested
elements has a higher estimate, and a small machine still refuses it.

**Tests.** `limits/small_machine_refuses_allowed_http_body`, and `only_one_growing_item_exceeds_the_limit`.
