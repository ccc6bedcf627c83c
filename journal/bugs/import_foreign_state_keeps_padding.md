# A foreign `state` column disabled the checks of `import` for padding and missing values

**Found by** an independent tester (a model).

**Symptom.** With the state `NY`, the slot value " ada" was imported, and a row without its score was skipped.

**Cause.** Any value in `state` marked a row as exported.

**Fix.** Those two checks need one of the states that an export writes. The rules against double counting still apply to any
state.

**Tests.** `import/import_foreign_state_keeps_padding`.
