# An import discarded the events of rows that it rejected

- **Found by** an independent tester (a model), in the fix of [import_before_trigger_never_pays](import_before_trigger_never_pays.md).
- **Symptom:** `--acknowledge-events` reported a row as `SEALED`, or as sent to the wrong region, and the prize of that key was
  never delivered.
- **Cause:** the origin logged every acknowledgement of a baseline, whatever happened to the rows after it.
- **Fix:** it rejects one for a key that is closed or has another home region. After its last row, `import` sends ordinary
  acknowledgements for the closed keys of which no row was rejected.
- **Cost:** none. A key that is open at its first row is acknowledged even if it closes before its last one: the rows have then
  helped to fire the event.
- **Tests:** `tests/faults/import/rejected_import_row_discards_event.py`,
  `acknowledges_the_event_of_a_closed_key_only_if_it_contains_all_of_its_rows`.
