# The import of an oversized slot seals its round without the conflict

**Found by** an independent tester (a model).

**Symptom.** If the first request of an oversized last slot repeated one value, the round was final with it, and the rival was
rejected.

**Cause.** The fix of [import_of_huge_dispute_fails](import_of_huge_dispute_fails.md) divided the rows in file order.

**Fix.** Repeated rows of such a slot are skipped, so its first request has two values.

**Tests.** `import/import_of_repeated_rows_drops_conflict`.
