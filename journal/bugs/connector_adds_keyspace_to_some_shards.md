# A connector that started while a shard was down left the shards with different schemas

- **Found** by an independent tester (a model), who read `election.rs`. It repeated in two runs of two, and held with every shard running.
- **Symptom:** `schema show` and `import` failed from then on, and asked for the repetition of a command that nobody had run.
- **Cause:** the sink adds the keyspace of its heartbeats to all shards once, and afterwards checks only the shard of its key.
- **Fix:** after each start, a task checks every shard, and repeats the addition every 2 s until that shard has the keyspace.
- **Test:** `test_keyspace_of_the_heartbeats_reaches_a_shard_that_was_down` in `tests/connect/test_shards.py`.
