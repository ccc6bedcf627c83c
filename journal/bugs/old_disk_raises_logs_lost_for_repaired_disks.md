# One old disk raised a false `logs_lost`

**Found by** an independent tester (a model).

**Symptom.** The disks of eu-1, eu-2 and eu-1 were replaced in turn, each after a repair. eu-3 then started from an older copy, and the alarm followed.

**Cause.** The first [fix of K8](two_lost_disks_raise_no_alarm.md) paired any two log IDs that had changed since the last `peer_logs`. The record of the repair was gone with eu-1's second disk.

**Fix.** Only logs that a serving replica has found unreachable at once form a pair.

**Cost.** None beyond the limit of that fix.

**Tests.** `recovery/old_disk_raises_logs_lost_for_repaired_disks`, and the simulator's check `false_loss_alarm`.
