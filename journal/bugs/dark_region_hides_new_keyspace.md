# A cut-off region hides a new keyspace from a connector

**Found by** an independent tester (a model). It is open.

**Symptom.** A connector listed eu and then us. While eu was cut off, a keyspace with a trigger was added in us. The sink delivered
none of its prizes and stayed healthy. The source retried each message of that keyspace, so its win did not count
either.

**Cause.** `poll_schema` in `crates/connect/src/cluster.rs` sends `GetSchema`, which has no session token and which a cut-off
replica answers from its old catalog. Each poll therefore ends in the first region, while updates and feeds fail over.

**Tests.** `connectors/dark_region_hides_new_keyspace`.
