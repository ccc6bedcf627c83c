# A source is healthy while one shard is down

**Found by** an independent tester (a model).

**Symptom.** One of two shards was down, and all of its messages were retried. `/health` stayed 200 as long as messages for the other shard
arrived.

**Cause.** `Ingester::ingest_messages` in `crates/connect/src/source/ingester.rs` has one `Health` for all shards, and records a success
whenever any message finishes. The component `cluster` fails only if no shard replies.

**Test.** `connectors/source_is_healthy_without_one_shard`.
