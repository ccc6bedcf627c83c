# A failed discard left a replica damaged for good

- **Found by** a schedule with damaged cold files.
- **Symptom:** a sync failed while a replica discarded a damaged cold file, and the file then became readable again. The replica kept
  `cold_file_damaged`, never exited, and blocked `check-restart` in its region.
- **Cause:** after an attempt to discard, the alarm was never cleared, and the attempt was repeated only while the store reported damage.
- **Fix:** the attempt is repeated until it succeeds, under the same condition on the other replicas. Clearing the alarm instead would be wrong, since
  the failed attempt may have invalidated the log ID.
- **Test:** `failed_discard_is_repeated_although_the_file_has_become_readable`.
