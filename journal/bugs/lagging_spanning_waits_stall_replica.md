# Lagging waits stalled a replica with spanning members

**Found by** an independent tester (a model).

**Symptom.** While 400 large requests waited for a token of another region, every other query took about 2 s.

**Cause.** Each check of a request decoded all of its queries, and then scanned its token.

**Fix.** A check tests the positions first, and resumes at the one that was missing. It also resumes at the query that read an ordinary keyspace.
Positions are still skipped only after a scan of all queries in the current state.

**Tests.** `regions/lagging_spanning_waits_stall_replica`.
