# A complete backup lacked most keys of a moved keyspace

- **Found by** an independent tester (a model).
- **Symptom:** a replica that trailed by 2 s while `schema move` finished wrote 57,343 of 400,000 keys, without a mark.
- **Cause:** the backup waited only for the frontiers that its peers had reported at its start. `FinishMove` arrived with the
  catalog, and retired the source before the copy was applied.
- **Fix:** a destination that is finished and still has `lacks_keys` is an omission, so the backup waits, fails or is marked.
  The copy now travels in urgent sections, because the watermark behind `lacks_keys` covers only those.
- **Cost:** the copy of a keyspace without triggers or seals can no longer be queued behind urgent updates.
- **Tests:** `tests/faults/backup/backup_during_move.py`,
  `backup_waits_for_the_copy_of_a_move_that_finishes_after_its_peers_have_reported` in the simulator.
