# The connector gave only some shards its keyspace

**Found by** an independent tester (a model).

**Symptom.** After a first start while a shard was down, `schema show` and `import` failed because the schemas differed.

**Cause.** The connector sent its definition to all shards at once, and retried only for the shard of its own key.

**Fix.** It retries in the background until every shard has the keyspace. Shard 0 gets it first, and the others get shard 0's
definition.

**Cost.** If shard 0 is down at the very first start, every instance delivers until it returns.

**Tests.** `connectors/heartbeat_keyspace_divides_shard_schemas`.
