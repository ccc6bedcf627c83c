# Many failed `FEEDACK`s of one race disable the replay barrier of another

**Found by** an independent tester (a model). It is open.

**Symptom.** During a replay, 4,096 `FEEDACK`s of one race fail on a connection, and then one of another race. The next `FEEDACK` of that race arrives
after the error, and [takes the position](refused_feedack_loses_position.md) of the failed one.

**Cause.** `ReplayBarriers::insert_failure` applies `MAX_FAILURE_COUNT` to all triggers together, so it drops even the first failure of a trigger.

**Test.** `backup/many_failed_feedacks_disable_replay_barrier`.
