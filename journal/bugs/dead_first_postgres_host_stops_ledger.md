# A silent first host hid the second host of the ledger's URL

**Found by** an independent tester (a model).

**Symptom.** No row arrived, although the second host was the primary.

**Cause.** tokio-postgres has no default timeout for a host. The sink's own timeout cancelled the whole attempt, and the next
began at the first host.

**Fix.** `connect_timeout` is 3 s unless the URL sets it, and the timeout of the whole attempt grows with the number of hosts.

**Tests.** `connectors/dead_first_postgres_host_stops_ledger`.
