# The migration from Redis dropped players

- **Found by** an independent tester (a model).
- **Symptom:** in the locale en_US.UTF-8, 4 of 8 counts were missing, and every command exited with 0.
- **Cause:** `sort -u` removes lines that collate equally. The pipeline also hid a failed scan.
- **Fix:** the manual sorts with `LC_ALL=C`, stops at the first failed command, and has the operator compare the row count.
- **Cost:** none.
- **Tests:** `tests/faults/import/redis_migration_drops_players.py`.
