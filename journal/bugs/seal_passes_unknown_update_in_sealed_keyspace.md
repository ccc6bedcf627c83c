# A `SEAL` got `OK` after an `UNKNOWN` increment, in a sealed keyspace

- **Found by** `tests/promise_check` with spanning members and outages, seed 923 at `3e0973e0`, twice, as rule Q35.
- **Symptom:** the keyspace had been sealed 4 and 32 s earlier, so no value changed. The manual says that such a `SEAL` is refused. It happened in
  a pipeline and in an HTTP request, after any transient error.
- **Cause:** the updates of a keyspace with another home region and its `SEAL` go there in one request, which keeps their order. A `SEAL` in a sealed keyspace
  succeeds locally instead, so nothing ordered it after the forwarded update.
- **Wrong guess:** that the connection records no barrier for a keyspace that is not `sealable`. The keyspace was `sealable`, and both commands were in one request.
- **Fix:** in a sealed keyspace, a forwarded update blocks the next `SEAL` of its key until it has its outcome.
- **Tests:** `ordering/seal_passes_unknown_increment_in_sealed_keyspace`, `ordering/seal_passes_unknown_update_in_sealed_keyspace`, and `seal_in_a_sealed_keyspace_waits_for_a_forwarded_update_of_its_key`.
