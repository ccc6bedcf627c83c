# A pipelined `SEAL` omitted an increment that had got `EXPIRED`

- **Found by** the project itself, by reading.
- **Symptom:** a pipeline of `INCRBY` and `SEAL` got `EXPIRED` and `OK`. The client took a new writer, as documented, and its increment got `SEALED`.
- **Cause:** `RetryBarrier` covered only transient errors. `EXPIRED` is permanent for the dot, but not for the increment.
- **Fix:** it blocks a later `SEAL` of the key [like a transient error](pipelined_seal_omits_unknown_increment.md).
- **Tests:** `ordering/pipelined_seal_omits_expired_increment`.
