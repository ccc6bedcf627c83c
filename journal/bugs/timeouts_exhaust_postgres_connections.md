# A locked ledger made the sink use up PostgreSQL's connections

**Found by** an independent tester (a model).

**Symptom.** During a table lock, the sink's backends grew by eight every 10 s, until other clients could not connect.

**Cause.** The sink closed a connection after its timeout, but a backend that waits for a lock does not notice that.

**Fix.** Each transaction has a `lock_timeout` of 4 s. A commit that waits for a standby must not be cancelled, since it would
report success. So each transaction also holds one of eight advisory locks of its sink, and later ones time out on those.

**Tests.** `connectors/timeouts_exhaust_postgres_connections`.
