# A refused duplicate of a failed `FILL` lets a `SEAL` pass

- **Found by** rule Q35 in a flooded history at `335da757`. `ordering/refused_duplicate_fill_lets_seal_pass` shows it.
- **Symptom:** over RESP, `FILL`, the identical `FILL` and `SEAL` got `OVERLOADED` or `UNKNOWN`, `REFUSED` and `OK`. Without the duplicate, the `SEAL` is refused.
  No acknowledged update is lost, but the round can close before the retry of the `FILL`.
- **Cause:** `FailedUpdates::take_blocked_indexes` removes the `SEAL` barrier of an update when an identical one arrives, even if it then refuses that one.
  `record_errors` adds no barrier for such a refusal.
- **Fix:** the barrier is removed only for an update that is submitted. No history was recorded after this change.
