# `import --ignore state` turned rulings into slot values

- **Found by** an independent tester (a model).
- **Symptom:** the ruling became a third candidate, and another ruling won in the copy.
- **Cause:** the import's list of export states lacked `ruling`, `position` and `never`.
- **Fix:** export and import share one list.
- **Cost:** none.
- **Tests:** `tests/faults/import/import_ignore_state_drops_rulings.py`,
  `recognizes_an_export_whose_state_is_ignored_or_deleted`.
