# The first attempt of a blocked race finisher got `EXPIRED`

**Found by** an independent tester (a model).

**Symptom.** 902 of 10,001 increments of one HTTP request got `EXPIRED`. The fix of
[old_writer_loses_race_in_pipeline](old_writer_loses_race_in_pipeline.md) caused it.

**Cause.** Only the finishers were blocked. The same writer's later increments were logged, so each blocked one became a gap, and
a window keeps 4,096.

**Fix.** Once an increment is blocked, so are the request's later increments of that writer in keyspaces with an open race.

**Cost.** Those wait for one more commit. Increments to other keyspaces still pass, and can leave gaps.

**Tests.** `promise/blocked_race_finishers_expire`.
