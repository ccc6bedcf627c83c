# An ignored column `state` made `import` remove apostrophes

- **Found by** an independent tester (a model).
- **Symptom:** another system's CSV file had the columns `key` and `state`. With `--ignore state`, the member `'-ada` was stored as `-ada`.
- **Cause:** the header alone decided that the file was an export, whose cells are unescaped.
- **Fix:** if an option takes or skips `state`, a row is unescaped only if that cell has a state of an export. Otherwise the escaped cell is rejected.
- **Limit:** a foreign row whose state is such a word, as `open` is, still counts as exported.
- **Test:** `import/import_state_column_drops_apostrophe`.
