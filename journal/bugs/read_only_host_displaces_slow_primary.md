# A read-only PostgreSQL host displaced a slow primary

**Found by** an independent tester (a model), in the fix of [`paused_first_postgres_host_stops_ledger`](paused_first_postgres_host_stops_ledger.md).

**Symptom.** The URL named a primary whose handshake took 4 s, and then a read-only host. No prize was paid.

**Cause.** The connector starts the next host after 3 s, and keeps the first connection that succeeds. Without `target_session_attrs`,
that was always the read-only one.

**Fix.** `target_session_attrs` is `read-write` unless the URL sets it.

**Cost.** One more round trip for each new connection.

**Test.** `test_ledger_skips_a_read_only_host`.
