# A deferred seal prevented even an incomplete backup

- **Found by** an independent tester (a model).
- **Symptom:** after a restart with another region down, `backup --allow-incomplete` failed with `LAGGING`.
- **Cause:** a start defers each `Activate` again, and the backup waited for that whatever `allow_incomplete` was.
- **Fix:** a deferred activation is an omission, whose reason says that a restore may deliver old events to a group without
  backfill. Dropping that activation instead would lose its new events, whose marks are gone.
- **Cost:** none.
- **Tests:** `tests/faults/backup/incomplete_backup_fails_after_seal.py`.
