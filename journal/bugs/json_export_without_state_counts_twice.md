# A JSON Lines export without `state` imported into a tally

**Symptom.** After `state` was deleted from an export, its totals imported as a baseline, and redelivered matches counted twice.

**Cause.** Only CSV had a second mark of an exported tally.

**Fix.** A tally's row has `tally_total` in JSON Lines too, which no import option turns off. It keeps `value`. Dropping that, as CSV does, was rejected:
a JavaScript payer that tests `row.value >= 100` would silently pay nobody.

**What has no fix.** In run 1, another system has counted the matches 1 to 50. In run 2, latchdb has counted the matches 2 to 51, and a program reduces its export to the key and the
total. Both files are `{"key": "wins:ada", "value": 50}`. Each is imported into a new cluster with the same options, and match 51 is then delivered. The two clusters have the same inputs,
and the correct totals are 51 and 50. Refusing that row would refuse every migration. Renaming `value` in exports would not help either, since a program that drops columns can rename one.

**Tests.** `import/json_export_without_state_counts_twice`.
