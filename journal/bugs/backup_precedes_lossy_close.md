# A backup just after `declare-destroyed` was not marked as incomplete

- **Symptom:** `backup` succeeded without a mark if it directly followed the `declare-destroyed` of a region, although no loss was accepted.
- **Cause:** a removed holder was never needed. The loss counted only from the lossy `Close` on, which follows the removal.
- **Fix:** a removed holder counts as one that has lost its log. An open stream whose origin and mirror are both gone therefore fails the backup.
- **Test:** `tests/faults/regions/backup_completes_without_region.py`.
