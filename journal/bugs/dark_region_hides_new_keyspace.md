# A cut-off region hides a new keyspace from a connector

**Found by** an independent tester (a model).

**Symptom.** A connector listed eu and then us. While eu was cut off, a keyspace with a trigger was added in us. The sink delivered
none of its prizes and stayed healthy. The source retried each message of that keyspace, so its win did not count
either.

**Cause.** `poll_schema` in `crates/connect/src/cluster.rs` sends `GetSchema`, which has no session token and which a cut-off
replica answers from its old catalog. Each poll therefore ends in the first region, while updates and feeds fail over.

**Fix.** After each poll, `SchemaReader` compares the schema with that of one other connected replica, in rotation. If they differ and
that replica has a greater catalog version, later polls go to it.

**Cost.** Two requests a second for each shard instead of one. A new keyspace is noticed 1 s later for each listed replica that is cut off.

**Tests.** `connectors/dark_region_hides_new_keyspace`.
