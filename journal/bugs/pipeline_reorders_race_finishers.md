# A later command of a pipeline won a race

**Found by** an independent tester (a model).

**Symptom.** One pipeline finished 40 keys of a keyspace with another home region, and up to 39 positions differed from the order of its commands. An `INCRBY` with a local
writer also overtook an earlier one with another replica's.

**Cause.** Updates of different keys were assumed to commute. Each request went to a random member of the home region, and each increment to the owner of its writer.

**Fix.** Updates on one route keep their order. While a home region has a race with a free position, a replica forwards to the member that got its last request, unless
another is rated higher. An increment in a keyspace with a race waits for the connection's earlier updates if their writers have another issuer.

Allowing one request in flight for each such keyspace was not built: a shared connection with `AFTER` tokens would commit one command at a time.

**Cost.** During such a race, one member takes all that a replica forwards to that region. A pipeline that alternates between writers of different replicas takes a commit for
each increment in a keyspace with `first`, also after the race.

**What remains.** The order can still differ if the route changes during the pipeline, as in a failover, or if a finisher is
[cold](move_with_race_exceeds_memory_limit.md). The items of one `BATCH` or HTTP request with writers of different replicas are not ordered.

**Tests.** `wrong/pipeline_reorders_race_finishers` and `increment_in_a_race_waits_only_for_the_writers_of_other_replicas`.
