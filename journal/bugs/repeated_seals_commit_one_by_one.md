# Repeated `SEAL`s of one key take a commit each

**Found by** an independent tester (a model).

**Symptom.** Of 8,000 `SEAL`s of one key in one request, over 7,000 were refused after 3.5 s.

**Cause.** Every update after a `SEAL` of its key waited for that one's outcome, so the rest of the request was validated again
after each commit.

**Fix.** A `SEAL` does not wait for an earlier one that is in the same batch, or in the state.

**Tests.** `ordering/repeated_seals_commit_one_by_one`.
