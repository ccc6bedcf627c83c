# A repaired rollback and a later disk loss raised a false `logs_lost`

**Found by** an independent tester (a model).

**Symptom.** While one replica cannot reach two others, the first returns with an old disk, and `check-restart` passes. The second
then returns with an empty disk. The heal raised `logs_lost`, although nothing was lost.

**Cause.** A late `QueryProcess` made `check_rollback` clear the records of copied logs, also the valid ones from after the rollback.

**Fix.** A rollback clears only the records of earlier processes, and only the first report of each lost process does. Every peer that probes a
restarted replica now asks, so that the first process after a rollback learns of it. The substitute's ID for a rolled-back log derives from the lost process, so a
copy of that process counts for it.

**Cost.** Two small messages for each restart and probing peer.

**Limit.** A false alarm remains possible if the replica restarts again, and a cut-off witness then names a lost process that no other peer has named.

**Tests.** `recovery/repaired_rollback_raises_logs_lost`.
