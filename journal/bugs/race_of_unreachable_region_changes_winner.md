# A race of an unreachable region changed the winner of another

- **Found by** an independent tester (a model), in the fix of [failover_reorders_race_finishers](failover_reorders_race_finishers.md).
- **Symptom:** during a cut from a third region, a finisher of a healthy race lost to one that was sent 1 s later.
- **Cause:** a pipeline held an update to a remote race behind a request for any other remote race, until that timed out.
- **Fix:** only a request for the same keyspace holds it.
- **Tests:** `races/race_of_unreachable_region_changes_winner`.
