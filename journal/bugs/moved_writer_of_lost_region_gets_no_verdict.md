# The replay gives no verdict for a writer that a restore has moved to the lost region

- **Found** by an independent tester (a model).
- **Symptom:** a restore omitted the region of a writer, and gave it to eu. After eu was destroyed, its counted and its lost increment both got
  `WRONGREGION`, with the text that eu is the keyspace's home region. The runbook promises `DUPLICATE` and `not_counted`.
- **Cause:** `find_foreign_writer` in `crates/store/src/deduplication/writers/validation.rs` forwards a writer with `issued_at == 0` before it checks
  whether that region is closed.
- **Fix:** it checks that first. There is no cost.
- **Test:** `recovery/moved_writer_of_lost_region_gets_no_verdict`.
