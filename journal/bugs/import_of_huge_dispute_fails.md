# An import with a huge disputed slot always fails (K34)

**Found by** the project's own review, as K34.

**Symptom.** If the rows of one slot exceeded a request, every attempt stopped with `request byte count … is out of range`.

**Cause.** The rows of a disputed slot were sent in one request, so that the first cannot close the round without the others.

**Fix.** Those of an oversized slot take several requests, before the other rows of their round, which keeps it open. If the round
has no other slot left to fill, the first request closes it in conflict, and the later values are reported as rejected rows.

**Tests.** `import/import_of_huge_dispute_fails`.
