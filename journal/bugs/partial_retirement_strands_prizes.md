# A retirement in one shard stopped the deliveries of the others

**Found by** an independent tester (a model).

**Symptom.** Shard 1 kept a keyspace because of a late prize, which the sink then never delivered.

**Cause.** The connector followed the schema of one shard, and used it for all.

**Fix.** It keeps the schema of each shard. A sink has a reader for each shard that has the trigger, and a source validates an
update against the shard of its key.

**Cost.** One request for the schema each second for each shard.

**Tests.** `connectors/partial_retirement_strands_prizes`.
