# Pipelined race finishers of two replicas' writers get `REFUSED` (open)

**Found by** an independent tester (a model).

**Symptom.** One pipeline has 2,000 finishers of an open race, and alternates between the writers of two replicas. Over half get `REFUSED`
from a healthy region. 100 finishers all succeed.

**Cause.** The fix of [old_writer_loses_race_in_pipeline](old_writer_loses_race_in_pipeline.md) commits one run of finishers at a time, and
the rest keeps the deadline of its request. That fix stays, because without it the wrong keys win.

**Fix.** None has been tried. The unattempted rest could be submitted as a new request.

**Tests.** `promise/race_finishers_of_two_writers_are_refused`, which is expected to fail.
