# Release 0.2.0 could not read a new permit

- **Found by** an independent tester (a model), as a regression of [the fix of K12](spare_directories_start_second_history.md).
- **Symptom:** in wire version 4, a region was added with the new command line. Its founders exited under 0.2.0 with `unknown field`.
- **Cause:** the permit had gained the key `file_id`, and 0.2.0 rejects unknown keys.
- **Fix:** that value is a comment in the first line.
- **Cost:** none.
- **Test:** `tests/faults/upgrade/previous_release_rejects_new_permit.py`.
