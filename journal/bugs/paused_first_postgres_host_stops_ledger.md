# A paused first PostgreSQL host hid the second

**Found by** an independent tester (a model).

**Symptom.** The first host of the URL accepted TCP connections and never replied. No row reached the second.

**Cause.** The library applies `connect_timeout` only to TCP, and each attempt began at the first host.

**Fix.** The connector tries each host, and each address of a host, by itself. It starts the next after `connect_timeout`. The
earlier attempt continues, so a slow single server still connects.

**Cost.** While the first host is silent, each new connection takes `connect_timeout` longer.

**Tests.** `connectors/paused_first_postgres_host_stops_ledger`.
