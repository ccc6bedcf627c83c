# An owner that lacks the updates of another region misses a ranked finisher

**Found by** an independent tester (a model).

**Symptom.** In a partial cut, a healthy origin acknowledged the pipelined finishers of ada and bob, with a token that it had
applied. bob won.

**Cause.** The owner of the first writer lacked the earlier increment of ada. It does not wait for a region that it cannot reach,
and `add_updates` in `state/append.rs` sets `RaceContext::is_behind_sender` only for streams of its own region. It therefore
logged the finisher without a claim. The provisional claim of bob filled the race, so ada became no candidate.

**Fix.** For a keyspace without a home region, the owner defers a ranked update until it has the sender's batches of every region.

**Cost.** In a partial cut, such an update can time out. In one run of the script, three of six pipelines were acknowledged.

**Test.** `races/lagging_owner_misses_ranked_finisher`.
