# An orphaned transaction blocked a prize

**Found by** an independent tester (a model).

**Symptom.** A link failed in the middle of a transaction. Its backend kept the advisory lock, and the next instance failed with
`lock_timeout`.

**Cause.** A transaction was several protocol messages, so the server could take the lock and then wait for the rest.

**Fix.** A transaction is one query message with quoted literals. The server starts it only once it has all of it, and commits it
without the client.

**Rejected.** `idle_in_transaction_session_timeout`. By the protocol, a backend that has read half of a statement's messages is
not idle.

**Cost.** The key and the body are part of the statement's text, so `pg_stat_activity` and the server's log show them.

**Tests.** `connectors/orphaned_transaction_blocks_ledger`, `test_ledger_stores_quotes_and_backslashes_unchanged`.
