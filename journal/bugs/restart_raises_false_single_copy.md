# A restart raises a false `single_copy`

**Found by** an independent tester (a model).

**Symptom.** After a restart of a region in which one disk took 400 ms for a sync, a status showed `single_copy` and three reachable
members, although every update had been on two disks throughout.

**Cause.** An audit ends after about 250 ms. `finish_audit` counted the disk of a reachable member whose report was late as absent.

**Fix.** An audit that lacks the report of a running member leaves the status at `unverified`, until audits have missed a copy for 5 s.
It still requests the copies, and an alarm that is on stays on.

**Cost.** Beside a slow disk, a true `single_copy` starts up to 5 s later. `check-restart` fails in both states.

**Test.** `availability/restart_raises_false_single_copy`.
