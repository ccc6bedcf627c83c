# Release 0.1.0 deleted the files of an interrupted conversion

- **Found by** an independent tester (a model).
- **Symptom:** the conversion to storage version 2 ran out of space. 0.1.0 was started again, discarded the converted files as corrupt, and
  served an empty cluster.
- **Cause:** 0.1.0 recognizes a later version only by `identity`, which was converted last.
- **Fix:** the migration writes the marker `migration`, and converts `identity` first. The marker makes the next start continue.
- **Cost:** the way back to 0.1.0 ends when the conversion begins.
- **Tests:** `upgrade/rollback_after_failed_conversion`, `migration_converts_no_file_before_the_identity`.
