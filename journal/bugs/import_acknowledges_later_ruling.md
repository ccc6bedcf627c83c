# An import discards the `decided` event of a later ruling

**Found by** an independent tester (a model).

**Symptom.** `import --acknowledge-events` of a full round disputed a live value of it. The `decided` event of the later ruling
was never delivered.

**Cause.** The import acknowledged `decided` in advance, and an acknowledgement covers its key whatever fires the event.

**Fix.** The import is refused if a round of the file fires `decided`, as in 0.2.0. Checking the stored round first would miss a
rival that is in transit.

**Cost.** Such rounds need the procedure with `--no-backfill`.

**Tests.** `import/import_acknowledges_later_ruling`.
