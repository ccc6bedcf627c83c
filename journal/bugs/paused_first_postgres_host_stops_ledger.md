# A paused first PostgreSQL host hides the second

**Found by** a tester (a model), in the fix of [`dead_first_postgres_host_stops_ledger`](dead_first_postgres_host_stops_ledger.md). It is open, and no fix was attempted.

**Cause.** `connect_timeout` covers only TCP, and each attempt begins at the first host.

**Test.** `paused_first_postgres_host_stops_ledger`, which is expected to fail.
