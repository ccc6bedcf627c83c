# A later command of a pipeline won a race

**Found by** an independent tester (a model).

**Symptom.** One pipeline finished 40 keys of a keyspace with another home region, and up to 39 positions differed from the order of its commands. An `INCRBY` with a local
writer also overtook an earlier one with another replica's.

**Cause.** Updates of different keys were assumed to commute. Each request went to a random member of the home region, and each increment to the owner of its writer.

**Fix.** Updates on one route keep their order. While a home region has a race with a free position, a replica forwards to the member that got its last request, unless
another is rated higher. Increments are [ordered by their owners](old_writer_loses_race_in_pipeline.md).

Allowing one request in flight for each such keyspace was not built: a shared connection with `AFTER` tokens would commit one command at a time.

**Cost.** During such a race, one member takes all that a replica forwards to that region.

The order could still differ in a [failover](failover_reorders_race_finishers.md), whose fix does allow only one request in flight.

**Tests.** `wrong/pipeline_reorders_race_finishers` and `increments_in_a_race_wait_together_for_those_of_other_writers`.

**Later,** release 0.4.0 withdrew the promise of pipeline order, and deleted its code. The promise [has returned](../race-order.md) with another design, and the original
script holds as `races/pipeline_reorders_race_finishers`.
