# A pooler sent acknowledged rows to another sink's table

**Found by** an independent tester (a model).

**Symptom.** Behind PgBouncer in transaction mode, 81 of 253 acknowledged prizes were missing from their table, and were rows of
another.

**Cause.** The sink prepared a named statement once for each connection. Every process numbers its statements from `s0`, and the
pooler gave the next transaction a server connection on which another process had defined that name.

**Fix.** Each row is one transaction with an unnamed statement and only local settings. Its three requests are pipelined, so it
still takes one round trip.

**Cost.** PostgreSQL parses the statement for each row.

**Tests.** `connectors/pooler_sends_rows_to_other_table`.
