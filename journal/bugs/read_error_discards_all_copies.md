# A short read outage made every replica delete its data

- **Found by** an independent tester (a model).
- **Symptom:** reads failed with EIO for 300 ms at all three replicas. Each deleted an intact cold file, exited, and came back empty.
- **Cause:** `CheckpointReader::read_range` reported every I/O error as corruption, after one immediate retry. The rest is
  [cold_damage_discards_all_copies](cold_damage_discards_all_copies.md).
- **Fix:** `DiskFile` repeats a failed read for 2 s. `LabeledFile` then calls the range damaged only if the file's label is readable, the range
  fails again, and the label is still readable. While the label fails too, a cold block is read again for about a minute.
- **Cost:** a bad sector is reported after 4 to 8 s instead of at once. After an outage of over a minute at two replicas of a region, the
  keys that were being read stay unavailable there until a restart.
- **Tests:** `disks/read_error_discards_all_copies`, `reports_no_damage_after_a_read_outage_of_any_start_and_length`.
