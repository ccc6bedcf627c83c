# The rollback of one survivor raised an accepted loss again

- **Found by** the simulator, as seed 14000427 at `101762b` (`false_loss_alarm`).
- **Symptom:** two failure groups are destroyed, and the loss is accepted. A survivor then starts from a disk copy from before that, and `logs_lost`
  returns. Final answers wait until `accept-loss` runs again. No update is lost.
- **Cause:** the copy records a pair of unreachable replicas. The survivors had dropped that pair without a [substitute](two_lost_disks_raise_no_alarm.md), because
  another lossy `Close` awaited its acceptance. Nothing records that, so the old disk has the substitute closed.
- **Fix:** `accept-loss` also fills a catalog key for each replica that is removed by then, and a pair of two such replicas is dropped. Dropping every pair of removed
  replicas once some loss is accepted would hide a later loss. A pair of two wiped members still repeated the alarm, until [`peer_logs` got a version](../outdated-peer-logs.md).
- **Tests:** `recovery/rollback_repeats_accepted_loss_alarm`. Seeds 20018101 and 20020564 fail at `d0034f9`, and pass there with the change.
