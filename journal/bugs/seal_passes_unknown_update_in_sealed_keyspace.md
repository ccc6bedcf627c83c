# A `SEAL` got `OK` after an `UNKNOWN` increment, in a sealed keyspace

- **Found by** `tests/promise_check` with spanning members and outages, seed 923 at `3e0973e0`, twice, as rule Q35.
- **Symptom:** the keyspace had been sealed 4 and 32 s earlier, so no value changed. The manual says that such a `SEAL` is refused.
- **Cause:** not established. By reading, a connection records no barrier for a keyspace that is not `sealable`, and a sealed keyspace acknowledges every `SEAL`.
- **Fix:** none yet, and it has no script.
