# redis-py stayed at an isolated replica

**Found by** an independent tester (a model).

**Symptom.** `RedisCluster` got `REFUSED` and `LAGGING` for as long as its master was cut off from its peers.

**Cause.** It reads the slots again only after a redirect or a failed command. The replica closed the connection between two commands, which the
pool repairs silently, and never closed one that only queried.

**Fix.** With several shards, a replica that is not ready closes such a connection when its next command arrives, without executing that. `LAGGING` counts too.

**Rejected.** `MOVED` for an own key needs a ready target, which an isolated replica does not know. `CLUSTERDOWN` would be a new error for all clients.

**Tests.** `shards/redis_py_stays_at_isolated_replica`.
