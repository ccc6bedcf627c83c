# A later increment won a race if its writer had another owner

**Found by** an independent tester (a model).

**Symptom.** After a restart, one pipeline finished two keys with an old and a new writer of one replica. The second command won 3
to 5 of 6 races.

**Cause.** The connection took one issuer for one route, but an increment goes to the owner of its writer, which changes with each
`Close`.

**Fix.** The origin, which knows the owners, blocks an increment that would finish a key while an earlier finisher of its request,
or an earlier increment of that key, takes another route. That covers `BATCH` and HTTP. A connection holds increments in such a
keyspace behind its requests in flight once it uses several writers.

**Cost.** In an open race, each increment is tested against the threshold. Finishers on alternating routes take a commit each.

**Tests.** `wrong/old_writer_loses_race_in_pipeline`, `only_a_finisher_waits_for_increments_on_another_route` and
`increments_in_a_race_wait_together_for_those_of_other_writers`.

**Later,** release 0.4.0 withdrew the promise of pipeline order, and deleted its code. The promise [has returned](../race-order.md) with another design, and the original
script holds as `races/old_writer_loses_race_in_pipeline`.
