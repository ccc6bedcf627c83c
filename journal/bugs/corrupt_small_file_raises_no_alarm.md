# A corrupt `log_id` or `identity` raised no alarm

- **Found by** an independent tester (a model).
- **Symptom:** the start rewrote the file silently, and a corrupt `log_id` became `UNKNOWN`, which never counts as lost.
- **Cause:** `read_value` treated a checksum mismatch as an absent file.
- **Fix:** the start quarantines such a file, raises `files_damaged`, and draws a new log ID.
- **Not changed:** a corrupt or absent `manifest` raises nothing. A power loss can tear it and a full disk removes it, so it proves no damage.
- **Tests:** `disks/corrupt_small_file_raises_no_alarm`, `start_that_fails_after_any_disk_operation_hides_no_damage`.
