# The first attempt of a blocked race finisher got `EXPIRED`

**Found by** an independent tester (a model).

**Symptom.** 902 of 10,001 increments of one HTTP request got `EXPIRED`. It took over 4,096 separate finishers in one request.

**Cause.** The fix of [old_writer_loses_race_in_pipeline](old_writer_loses_race_in_pipeline.md) blocks only the finishers. The
same writer's later increments were logged, so each blocked one became a gap.

**Fix.** After 1,024 blocked finishers, every later increment of the request is blocked, whatever its writer and keyspace, and so is every
nested update of a type with a counter. These stay in order, so none overtakes another, and they are one gap.

**Failed attempt.** Blocking only the writer's later increments, in keyspaces with an open race, [changed the winner of another
race](blocked_writer_loses_second_race.md), and [caused other gaps](blocked_writer_expires_across_keyspaces.md).

**Cost.** Those increments wait for the earlier finishers, and share their timeout.

**Tests.** `races/blocked_race_finishers_expire`, `blocked_finishers_of_a_large_request_leave_few_gaps`.
