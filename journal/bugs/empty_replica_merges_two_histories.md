# An empty replica merged two histories

- **Found by** an independent tester (a model).
- **Symptom:** a replica with an empty disk reached two histories of its region at once. It applied batches of both and passed them
  on, and a final round of the original history then read `CONFLICT`.
- **Cause:** a replica accepted every peer until it had applied the `Close` of the genesis stream, and kept what it had fetched before.
- **Fix:** `StreamTable::bind_histories` adopts the first history ID in a peer's header, before that message is handled, and the
  replica sends it in its own headers from then on. A restart binds to the `Close` in the log before the first message. A replica that
  is no holder of the genesis stream logs no such record, so it checkpoints as soon as it serves.
- **Later:** a [crash before that checkpoint](early_crash_merges_two_histories.md) still lost the binding.
- **Cost:** none in the protocol: the header has the same fields.
- **Tests:** `tests/faults/membership/empty_replica_merges_two_histories.py`, which depends on timing, and
  `table_without_a_history_is_bound_to_the_first_that_it_meets` in `crates/stream/src/table/tests.rs`.
