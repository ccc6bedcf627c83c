# An import rejects the rivals of a last slot that would fit one request

**Found by** an independent tester (a model).

**Symptom.** A dispute of 1 to 2 MiB in the last slot of a round closed it with 9 of its 20 values.

**Cause.** The fix of [import_of_large_dispute_fails](import_of_large_dispute_fails.md) divided such a slot into ordinary batches.

**Fix.** A large slot starts a request of its own, and is divided only where a request is full.

**Tests.** `import/import_rejects_rivals_of_last_slot`.
