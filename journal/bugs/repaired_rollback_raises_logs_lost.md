# A repaired rollback and a later disk loss raise a false `logs_lost` (open)

**Found by** an independent tester (a model).

**Symptom.** While one replica cannot reach two others, the first returns with an old disk, and `check-restart` passes. The second
then returns with an empty disk. The heal raises `logs_lost`, although nothing is lost.

**Cause.** By the code, a late `QueryProcess` makes `check_rollback` clear the records of copied logs, also the valid ones from
after the rollback. That clearing stays, since without it two rolled-back disks raise no alarm.

**Fix.** None has been tried. It could keep the records that were made since the rollback.

**Tests.** `promise/repaired_rollback_raises_logs_lost`, which is expected to fail.
