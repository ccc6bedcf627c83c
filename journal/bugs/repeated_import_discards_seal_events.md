# A repeated import discarded the events of a keyspace seal

- **Found by** an independent tester (a model).
- **Symptom:** after `schema seal`, the same import emptied the feed of an `outcome = "sealed"` trigger.
- **Cause:** `acknowledge_baseline` evaluated every trigger on a fresh cell, and each cell of a sealed keyspace is final.
- **Fix:** it evaluates only thresholds.
- **Cost:** none.
- **Tests:** `tests/faults/import/repeated_import_discards_seal_events.py`, `repeated_import_keeps_the_events_of_a_keyspace_seal`.
