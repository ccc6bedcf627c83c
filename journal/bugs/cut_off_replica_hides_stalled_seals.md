# A cut-off replica hid stalled seals from the critical alert

**Found by** an independent tester (a model).

**Symptom.** No round became final, and no critical alert fired.

**Cause.** `LatchdbSealsStalled` needed every replica of a region, and one that is cut off knows of no closed key.

**Fix.** It needs a majority.

**Tests.** `deployment/cut_off_replica_hides_stalled_seals`, `deploy/alerts.test.yml`.
