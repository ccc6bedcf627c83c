# A region that restarted in a partition lost its finishers' positions

**Found by** an independent tester (a model).

**Symptom.** A cut-off region restarted, and acknowledged a win. A key that finished 3 s later in the other region took position 1.

**Cause.** Only an admitted stream logged claims. The restarted region had forgotten the other region's last batches, so its streams were
counted, but behind their inherited watermark until the heal.

**Fix.** Every counted stream logs claims. Admission protects closed keys, and a claim changes no key. Its timestamp exceeds every bound that
its stream has inherited or shown, so no watermark passes it before it is applied. `first_k` in `tools/models` has the rule, and
rejects the old one as `ClaimOnlyOnAdmittedStream`. The model checks that a finishing win can be claimed next; it has no real time.
[An origin without a counted stream](race_order_lost_while_seals_wait.md) refuses that win.

**Cost.** None. Replicas of 0.2.0 decide these claims like any other.

**Tests.** `races/race_lost_after_restart_in_partition`, and `region_that_restarts_in_a_partition_ranks_its_finishers_without_admission`, with
the mutation `claim_only_on_admitted_stream`.
