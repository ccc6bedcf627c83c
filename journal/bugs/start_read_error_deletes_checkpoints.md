# One failed read at a start deleted an intact checkpoint

- **Found by** an independent tester (a model).
- **Symptom:** after a power loss, one read of `checkpoint` failed at each replica. All deleted it, and served an empty store.
- **Cause:** `check_labels` mapped any read error of the checkpoint to "no label", and `DataDirectory::open` removed the file. A later
  read error became `CheckpointError::Corrupt`, with the same result.
- **Fix:** reads are [repeated and classified](read_error_discards_all_copies.md). A label counts as unreadable only if two passes over all
  files have the same errors, and can read another file. Otherwise the start fails and changes nothing. Damaged files are quarantined.
- **Cost:** a start on a disk that fails all reads takes 4 s a file before it fails.
- **Tests:** `disks/start_read_error_deletes_checkpoints`, `reports_no_damage_after_a_read_outage_of_any_start_and_length`.
