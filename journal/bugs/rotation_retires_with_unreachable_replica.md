# `schema rotate` retired a keyspace while replicas were cut off

**Found by** an independent tester (a model), at `75b4de3f`.

**Cause.** The command relied on the barrier that counts unacknowledged events, and a keyspace without a group has none. The isolated replicas kept acknowledging updates, which the heal deleted.

**Fix.** Before its retirements, the command waits until every shard reports all its members as reachable. `schema retire` is unchanged.

**Cost.** The check rests on failure detection, so it misses a cut that begins just before the retirement.

**Test.** `schema/rotation_retires_with_unreachable_replica`.
