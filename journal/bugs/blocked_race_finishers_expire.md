# The first attempt of a blocked race finisher gets `EXPIRED` (open)

**Found by** an independent tester (a model).

**Symptom.** 902 of 10,001 increments of one HTTP request get `EXPIRED`. It takes over 4,096 separate finishers in one request.

**Cause.** The fix of [old_writer_loses_race_in_pipeline](old_writer_loses_race_in_pipeline.md) blocks only the finishers. The
same writer's later increments are logged, so each blocked one becomes a gap, and a window keeps 4,096. That fix stays, because
without it the wrong keys win.

**Fix.** None. Blocking the writer's later increments in keyspaces with an open race made this script hold, but [changed the
winner of another race](blocked_writer_loses_second_race.md), and [caused other gaps](blocked_writer_expires_across_keyspaces.md).
It was undone. A complete fix would block the writer in every keyspace, and mark the routes of those keys as multiple.

**Tests.** `promise/blocked_race_finishers_expire`, which is expected to fail.
