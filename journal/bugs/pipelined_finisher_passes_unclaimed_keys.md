# A pipelined finisher passes keys that await their claims

**Found by** an independent tester (a model). It is open.

**Symptom.** A session finished 20,000 keys across a partition, and read the last as finished after the heal. Its next finisher
got position 4,001, and took the prize of one of them. With release 0.4.0, or as a single command, it gets no position.

**Cause.** `order_update` in `validation/finisher_order.rs` logs the claim of a finisher at once, even if earlier candidates have
none. `prepare_claims` logs only 1,000 of those for each commit.

**Test.** `races/pipelined_finisher_passes_unclaimed_keys`.
