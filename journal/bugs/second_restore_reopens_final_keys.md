# A second restore reopened final keys

- **Found by** an independent tester (a model).
- **Symptom:** a backup of a restored cluster from before `bootstrap` was restored, and a final round then ended in a conflict.
- **Cause:** a restored genesis stream has watermark 0, and the hold only limited finality. The backup recorded 0, and the
  second hold replaced the first.
- **Fix:** a replica that has applied the first region's restored batch raises finality to the limits of the hold, and opens the
  destinations of old moves. It does not before, since the catalog can arrive without the keys.
- **Cost:** none.
- **Tests:** `tests/faults/backup/second_restore_reopens_final_keys.py`,
  `backup_of_a_restored_cluster_keeps_its_final_keys_before_every_region_has_started` in the simulator.
