# An import wrote rows that it had not validated, if its file changed

**Found by** an independent tester (a model), by reading.

**Symptom.** Rows that were appended or rewritten during an import skipped the checks of the whole file, so a second value of a slot could
miss its round, and an event its acknowledgement.

**Cause.** The import reads the file twice, and did not compare the passes.

**Fix.** `VerifiedReader` hashes each MiB in the first pass. The second returns a block only if it has the same hash, and otherwise stops.
A copy of the file would also do, but needs as much temporary space.

**Cost.** Both passes hash the file.

**Tests.** `second_pass_returns_no_row_that_the_first_has_not_seen`.
