# A source is healthy while one shard is down

**Found by** an independent tester (a model).

**Symptom.** One of two shards was down, and all of its messages were retried. `/health` stayed 200 as long as messages for the other shard
arrived.

**Cause.** `Ingester::ingest_messages` in `crates/connect/src/source/ingester.rs` has one `Health` for all shards, and records a success
whenever any message finishes. The component `cluster` fails only if no shard replies.

**Fix.** `ShardFailures` keeps a failure for each shard with a retried update, until an update of that shard is settled. Another instance can
receive the retried messages, so a failure also ends with the first request after 30 s without a failed attempt.

**Cost.** While all updates succeed, one lock for each request. `/health` can fail for 30 s after a shard has returned.

**Test.** `connectors/source_is_healthy_without_one_shard`.
