# A lagging origin reorders the race finishers of one pipeline

**Found by** an independent tester (a model).

**Symptom.** A pipeline with the writers of two replicas finished two keys at a replica that lacked an earlier increment of the second. The second key won.

**Cause.** `FinisherOrder::record_update` orders only the increments that finish a key in the local state. Any other is forwarded at once, and
overtakes a blocked finisher.

**Fix.** None was built. Blocking every increment after a blocked finisher should pass the script, but an earlier finisher that the origin does not
recognize could still be overtaken. Ordering all increments [commits them one by one](race_increments_commit_one_by_one.md).

**Tests.** `races/lagging_origin_reorders_race_finishers`.

**Later,** release 0.4.0 withdrew the promise of pipeline order, and deleted its code. The promise [has returned](../race-order.md) with another design, and the original
script holds as `races/lagging_origin_reorders_race_finishers`. The origin awaits the session's token before it looks for finishers, so it sees the earlier increment. In some runs, the partition had also moved
the writer of eu-2 to eu-3, and its increment was refused. It is now relayed through a mirror of that owner, as between spanning members.
