# After a restore of shards, a group without backfill misses the later rounds

**Found by** an independent tester (a model), at `a5dcd6eb`.

**Symptom.** The repeated `schema apply --no-backfill --earlier-updates-replayed` of an `outcome` trigger times out in shard 0, and is sent to no
other shard. It succeeds only after `accept-loss`, and the other shards then skip every replayed round, so their events are never delivered.

**Cause.** `Store::list_activatable_groups` in `crates/store/src/feed/activation.rs` delays the activation until `accept-loss`. `change_schema` in
`crates/latchdb/src/schema_change.rs` waits for that activation in shard 0 before it adds the group elsewhere.

**Test.** `shards/replayed_no_backfill_skips_later_rounds`.
