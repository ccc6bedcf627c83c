# A restore into fewer regions counted an increment twice

- **Found by** an independent tester (a model).
- **Symptom:** a counter with one increment of 60 read 120 after the replay.
- **Cause:** the writer table of a dropped region joined that of the first region. Both had an alias of one writer, and
  `decode_piece` kept only the one with more dots.
- **Fix:** a table that moves to another region drops its aliases. They served only retired keyspaces.
- **Cost:** none.
- **Tests:** `tests/faults/backup/restore_merges_writer_aliases.py`.
