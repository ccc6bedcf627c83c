# `remove-region` ended a hold without `accept-loss`

- **Found** by an independent tester (a model).
- **Symptom:** after two lost disks, `replica add` and `remove-region` ended `logs_lost`, and a key became final without its lost update.
- **Cause:** the addition releases the catalog from the hold, so the drain was decided. The losses of a drained region need no acceptance.
- **Fix:** a drain neither begins nor finishes while finality is held. The error names `accept-loss`.
- **Test:** the script of this name.
