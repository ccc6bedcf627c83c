# The rollback of one survivor raises an accepted loss again (open)

- **Found by** the simulator, as seed 14000427 at `101762b` (`false_loss_alarm`).
- **Symptom:** two failure groups are destroyed, and the loss is accepted. A survivor then starts from a disk copy from before that, and `logs_lost`
  returns. Final answers wait until `accept-loss` runs again. No update is lost.
- **Cause:** the copy records a pair of unreachable replicas. The survivors had dropped that pair without a [substitute](two_lost_disks_raise_no_alarm.md), because
  another lossy `Close` awaited its acceptance. Nothing records that, so the old disk has the substitute closed.
- **Fix:** none has been tried. Dropping every pair of removed replicas once some loss is accepted would hide a later loss. The acceptance could name the removals that it covers.
- **Tests:** `promise/rollback_repeats_accepted_loss_alarm`, which is expected to fail.
