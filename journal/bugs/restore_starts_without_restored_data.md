# A restored region started without the restored data

- **Found by** an independent tester (a model).
- **Symptom:** the replicas of a restored region ran with an empty `data/`, as under a mounted volume. `bootstrap` succeeded, and a
  round that was final in the backup took another value. With two regions, the intact one never caught up.
- **Cause:** only the checkpoint recorded the restore, so the empty replicas closed their genesis stream at length 0.
- **Fix:** `restore` also writes its catalog to `join-catalog.bin`, outside `data/`. A replica whose catalog has `HoldFinality` proposes
  the start of an initial region only once it has that region's restored batch, from its disk or from a peer. Until then,
  the alarm `region_not_started` and `bootstrap` give the reason.
- **Cost:** one more file in a restored directory. Directories that 0.2.0 restored lack it.
- **Tests:** `tests/faults/backup/restore_starts_without_restored_data.py`, and `restored_region_starts_only_with_the_restored_data` in
  `tools/simulator/src/scripted/history.rs`.
