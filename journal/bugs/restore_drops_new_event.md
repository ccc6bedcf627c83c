# A restore dropped a new event of a group without backfill

- **Found by** an independent tester (a model).
- **Symptom:** a key that had fired while the group was inactive, and that was also in an undecided batch, was acknowledged as
  old after the restore.
- **Cause:** the preview of the undecided batches has keys without their marks, and was the first part of the backup. The key
  fired unmarked, and its later mark was ignored.
- **Fix:** the preview follows the snapshot, as its batches would follow that state.
- **Cost:** none. A backup that 0.2.0 wrote in this state keeps the fault.
- **Tests:** `tests/faults/backup/restore_drops_new_event.py`,
  `restored_group_without_backfill_gets_the_new_event_of_a_key_in_an_undecided_batch` in the simulator.
