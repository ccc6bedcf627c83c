# A backup of empty data directories counted as complete

- **Found by** an independent tester (a model), by reading.
- **Symptom:** with every data directory empty, no stream needed a log, so a scheduled backup would have succeeded without a
  key.
- **Cause:** the check of completeness covered only the streams that some member knew.
- **Fix:** a source that knows no started or restored region reports an omission.
- **Cost:** a new cluster cannot be backed up before `bootstrap`. A restored one can.
- **Tests:** `backup_fails_if_every_disk_is_empty` in the simulator.
