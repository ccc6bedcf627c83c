# After the upgrade from 0.1.0, a backup called intact logs lost

- **Found by** an independent tester (a model).
- **Symptom:** with two of three replicas started, `backup` failed with "the logs of eu-1, eu-2, eu-3 are unreachable or lost".
- **Cause:** the backup compared log IDs itself. An incarnation of 0.1.0 has random high bits, and a converted log has
  `LogId::UNKNOWN`.
- **Fix:** it uses `Descriptor::has_lost_log`, and names only the stopped replica. The backup still fails or is marked, because
  two restarted holders cannot prove it complete: see [backup_complete_despite_old_disk](backup_complete_despite_old_disk.md).
  The script, and `two_restarted_mirrors_give_only_a_marked_backup`, expected a complete backup before.
- **Cost:** none beyond that of the other fix.
- **Tests:** `tests/faults/upgrade/backup_after_upgrade_needs_every_replica.py`.
