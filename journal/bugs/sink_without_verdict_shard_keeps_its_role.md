# The active sink keeps a shard whose verdicts it cannot reach

**Found by** an independent tester (a model).

**Symptom.** Shard 0 failed in the region of the active instance. About half of the prizes of shard 1 stayed unpaid, although the
standby of another region reached both shards.

**Cause.** The key of a verdict is in any shard. `can_deliver` in `consume_shard` (`crates/connect/src/sink/mod.rs`) covers the
feed and the destination, but not the verdicts, so the leader of shard 1 keeps sending heartbeats.

**Fix.** The standby [delivers overdue events](one_way_cut_keeps_sink_on_standby.md), whatever the reason. Adding the health of the verdicts to
`can_deliver` would not suffice, since each verdict in the healthy shard clears that failure.

**Cost.** A prize can be 10 s late.

**Tests.** `shards/sink_without_verdict_shard_keeps_its_role`.
