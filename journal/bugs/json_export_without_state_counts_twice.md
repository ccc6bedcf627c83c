# A JSON Lines export without `state` imported into a tally

**Symptom.** After `state` was deleted from an export, its totals imported as a baseline, and redelivered matches counted twice.

**Cause.** Only CSV had a second mark of an exported tally.

**Fix.** A tally's row has `tally_total` in JSON Lines too, which no import option turns off. It keeps `value`. Dropping that, as CSV does, was rejected:
a JavaScript payer that tests `row.value >= 100` would silently pay nobody.

**What remains.** A row that is reduced to `key` and `value` equals one of another system's baseline, so no import can refuse it.

**Tests.** `import/json_export_without_state_counts_twice`.
