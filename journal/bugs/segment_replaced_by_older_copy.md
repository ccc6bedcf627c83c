# A replica kept acknowledging into an older copy of its own segment

- **Found by** an independent tester (a model).
- **Symptom:** `cp` put an earlier copy over the active segment. Fifty acknowledged updates lost one of their two copies, with no alarm.
- **Cause:** the checks compared inode, salt and size, all of which an older copy of a preallocated segment shares.
- **Fix:** `DataDirectory` remembers the first 12 bytes of the last synced write of each file. It reads the previous ones back after each sync,
  and the current ones four times a second. On a mismatch it invalidates the log ID, and the process exits.
- **Cost:** one more read from the page cache for each sync of the log.
- **Tests:** `disks/segment_replaced_by_older_copy`, `appends_nothing_after_a_segment_is_overwritten_with_an_older_copy`.
