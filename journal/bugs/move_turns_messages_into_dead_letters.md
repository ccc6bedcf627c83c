# A move turned valid messages into dead letters

**Found by** an independent tester (a model).

**Symptom.** After `schema move`, a running source acknowledged all 20 wins as `RETIRED`.

**Cause.** The source treated a moved keyspace like a retired one.

**Fix.** It reads the destination from the error, remembers it for that shard, and sends the updates there. A move keeps event
IDs, so a redelivery still counts once. Waiting for a corrected file instead cannot work for a template such as `quests_{day}`.

**Tests.** `connectors/move_turns_messages_into_dead_letters`, `test_source_follows_two_moves`.
