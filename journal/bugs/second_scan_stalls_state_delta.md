# A share that was scanned twice stalled its state delta for 8 s

- **Found by** the first schedules with damaged cold files.
- **Symptom:** reads failed at a source and its assistant for a moment. One receiver was still behind 10 s after the heal.
- **Cause:** a failed read released a share after its first chunk, which stayed in its owner's cache. The receiver started again from the same offer,
  so its replacement had the same ID, and was a new scan. The receiver took the cached chunk, rightly dropped the chunks of the new scan, and
  requested them again until its timeout, for the source and then for the assistant.
- **Fix:** a share fails as soon as a missing chunk arrives from another scan.
- **Test:** `snapshot_shard_is_not_completed_by_a_second_scan`.
