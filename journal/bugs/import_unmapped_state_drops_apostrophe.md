# `import` removed apostrophes if no option named a foreign `state` column

**Found by** an independent tester (a model).

**Symptom.** With `--ignore-others`, the member `'-ada` of a row whose state was `NY` was stored as `-ada`.

**Cause.** The fix of [import_state_column_drops_apostrophe](import_state_column_drops_apostrophe.md) tested the value only of a
column that an option had named.

**Fix.** The value of that column always decides whether a row is from an export.

**Tests.** `import/import_unmapped_state_drops_apostrophe`.
