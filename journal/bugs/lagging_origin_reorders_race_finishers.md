# A lagging origin reorders the race finishers of one pipeline

**Found by** an independent tester (a model).

**Symptom.** A pipeline with the writers of two replicas finished two keys at a replica that lacked an earlier increment of the second. The second key won.

**Cause.** `FinisherOrder::record_update` orders only the increments that finish a key in the local state. Any other is forwarded at once, and
overtakes a blocked finisher.

**Fix.** None was built. Blocking every increment after a blocked finisher should pass the script, but an earlier finisher that the origin does not
recognize could still be overtaken. Ordering all increments [commits them one by one](race_increments_commit_one_by_one.md).

**Tests.** `races/lagging_origin_reorders_race_finishers`.

**Later,** the promise of pipeline order [was withdrawn](../race-order.md). The script now sends each finisher with the token of the previous one, and holds.
