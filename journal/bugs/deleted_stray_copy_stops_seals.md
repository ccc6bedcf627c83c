# Deleting a stray copy of a data file stopped all seals

- **Found by** an independent tester (a model).
- **Symptom:** an operator kept `data/checkpoint-old` over one restart, and later deleted it. Every replica exited, and returned with a
  false `logs_lost`, which held all seals until `accept-loss`.
- **Cause:** `is_final_name` accepted every name of lowercase letters, digits, `-` and `_`, so a start added the copy to the manifest. A
  missing file counts as lost log records.
- **Fix:** only the names that a replica writes are tracked, checked for their owner, or converted from storage version 1. Other names in a
  manifest of 0.2.0 are ignored. A debug assertion fails if a new file is written under an unlisted name.
- **Cost:** none.
- **Tests:** `disks/deleted_stray_copy_stops_seals`, and `ignores_the_deletion_of_a_copy_under_another_name` in `crates/disk/tests`.
