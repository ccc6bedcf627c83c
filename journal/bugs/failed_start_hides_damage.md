# A failed start hid the damage that it had found (K44)

- **Found by** reading the code, as a known issue of 0.2.0.
- **Symptom:** none was observed on real processes. After a start that failed midway, the next one raised no alarm and kept the old log ID, so
  two lost logs could go without `logs_lost`.
- **Cause:** `DataDirectory::open` rewrote the manifest, and `Log::open` rewrote corrupt segments, before the new log ID was stored. A failed
  write of that ID was only a warning.
- **Fix:** `log_id` is renamed into quarantine before any other evidence is erased, which needs no free space. The new one is written last. A
  start that finds no `log_id`, but log records or quarantined files, raises `files_damaged` and draws a new ID. The migration from
  version 1 writes the ID `UNKNOWN` itself.
- **Cost:** on a disk that stays full after damage, each start counts as another lost log.
- **Test:** `start_that_fails_after_any_disk_operation_hides_no_damage`.
