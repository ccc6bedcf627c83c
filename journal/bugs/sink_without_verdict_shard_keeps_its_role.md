# The active sink keeps a shard whose verdicts it cannot reach

**Found by** an independent tester (a model). It is open.

**Symptom.** Shard 0 failed in the region of the active instance. About half of the prizes of shard 1 stayed unpaid, although the
standby of another region reached both shards.

**Cause.** The key of a verdict is in any shard. `can_deliver` in `consume_shard` (`crates/connect/src/sink/mod.rs`) covers the
feed and the destination, but not the verdicts, so the leader of shard 1 keeps sending heartbeats.

**Tests.** `shards/sink_without_verdict_shard_keeps_its_role`.
