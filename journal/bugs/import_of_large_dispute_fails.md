# An import with a disputed slot of nearly 2 MiB fails

**Found by** an independent tester (a model).

**Symptom.** Every attempt stopped with `the batch is full`.

**Cause.** The fix of [import_of_huge_dispute_fails](import_of_huge_dispute_fails.md) divided only slots above 2 MiB, but a slot
is appended to a batch that already has rows.

**Fix.** The limit is 1 MiB.

**Tests.** `import/import_of_large_dispute_fails`.
