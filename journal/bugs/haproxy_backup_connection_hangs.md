# HAProxy kept a client on a frozen replica

**Found by** an independent tester (a model).

**Symptom.** A client that had connected while no replica was ready got no reply for 30 s from a replica that froze later.

**Cause.** Its connection belonged to a `backup no-check` server, which is never marked down.

**Fix.** `deploy/haproxy.cfg` closes such connections when a replica is ready again, and the backup servers track `/health`.

**Cost.** Those clients reconnect once after an outage. The file lists each replica once more.

**Tests.** `deployment/haproxy_backup_connection_hangs`.
