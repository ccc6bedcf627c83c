# A hidden loss raised no alarm if its replicas were declared destroyed

**Found by** an independent tester (a model).

**Symptom.** A cut-off pair acknowledged 100 wins, and lost its disks. One or both were declared destroyed. `schema seal` succeeded, and a yes became `NEVER`.

**Cause.** The [fix of K8](two_lost_disks_raise_no_alarm.md) needed two changed log IDs, and dropped a pair with a removed replica.

**Fix.** A removed log counts as lost, unless `replica remove` confirms its copies within 5 s. A replica reports the substitute of an unresolved pair to every barrier, since a waiting
`schema seal` would otherwise finish before the substitute is closed.

**Cost.** A barrier also waits while one member cannot reach two others of different failure groups, even if the rest can. One that has waited for such a pair starts again 3 s after its return.

**Tests.** `recovery/destroyed_pair_raises_no_alarm`.
