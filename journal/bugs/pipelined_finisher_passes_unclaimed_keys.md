# A pipelined finisher passes keys that await their claims

**Found by** an independent tester (a model).

**Symptom.** A session finished 20,000 keys across a partition, and read the last as finished after the heal. Its next finisher
got position 4,001, and took the prize of one of them. With release 0.4.0, or as a single command, it gets no position.

**Cause.** `order_update` in `validation/finisher_order.rs` logs the claim of a finisher at once, even if earlier candidates have
none. `prepare_claims` logs only 1,000 of those for each commit.

**Fix.** The batch of such a claim first has the claims of all candidates of its race. If they exceed 1,000, or a cold key may
precede one, the finisher waits.

**Failed attempt.** At first, only requests with several updates waited. The waiting finisher was then validated again alone, and
logged without a claim. It got position 16,000, probably from an origin that lacked the other keys. A single finisher now waits too while a race has over 1,000 candidates.

**Cost.** A batch can repeat up to 1,000 claims for each race.

**Test.** `races/pipelined_finisher_passes_unclaimed_keys`.
