# A restart with a part of a state delta lets a slow clock reorder finishers

**Found by** the project itself, as a limit of [the token rule](../race-order.md). An independent tester (a model) wrote its script.

**Symptom.** One session finished 100 keys in a region whose clocks had gained 10 minutes during a partition. A replica of the other region installed a part of a
state delta, was isolated, wrote a checkpoint and restarted. After the heal, all 99 pairs were inverted. None was without the restart, or with level clocks.

**Cause.** The checkpoint has the finished keys, but `HybridClock::delta_timestamp` is only in memory. The restarted replica takes the slow clock of its peers, and
logs claims for those keys. These have lower timestamps than the original claims, and so decide the positions.

**Failed attempts to show it.** With room for a temporary file, the replica installed the whole delta. Without an earlier batch that no checkpoint had, it wrote no
checkpoint, and its restart discarded the keys. And the race's keyspace has to be in the installed part.

**Fix.** Each checkpoint has `get_max_observed_timestamp` in its `CheckpointProvenance`, and the next process starts above it. A backup can have the
same keys, and now records the same bound. Release 0.3.0 ignores the new section, so this needs no wire version.

**Tests.** `races/restart_during_delta_reorders_finishers`, and the variant `CheckpointWithoutTimestamp` of the `first_k` model.
