# The sink kept its connections to a demoted PostgreSQL server

**Found by** an independent tester (a model).

**Symptom.** After a switchover, every `INSERT` failed as read-only, while `/health` was 200.

**Cause.** Every SQL error counted as the rejection of one row, which keeps the connection and proves that the destination works.

**Fix.** Only the classes of SQLSTATE that one row can cause count so. After any other error, the sink drops the connection and
records a failure.

**Tests.** `connectors/read_only_connections_stop_ledger`.
