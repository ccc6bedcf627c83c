# Many failed `FEEDACK`s of one race disable the replay barrier of another

**Found by** an independent tester (a model).

**Symptom.** During a replay, 4,096 `FEEDACK`s of one race fail on a connection, and then one of another race. The next `FEEDACK` of that race arrives
after the error, and [takes the position](refused_feedack_loses_position.md) of the failed one.

**Cause.** `ReplayBarriers::insert_failure` applies `MAX_FAILURE_COUNT` to all triggers together, so it drops even the first failure of a trigger.

**Fix.** `MAX_FAILURE_COUNT` applies to each trigger.

**Cost.** During a replay, a connection can hold 128 KiB of failures for each trigger, not in total. Once it holds 4,096, each further failure
counts those of its trigger.

**Test.** `backup/many_failed_feedacks_disable_replay_barrier`.
