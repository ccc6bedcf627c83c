# Old writer expires in home region (open)

**Found by** an independent tester (a model).

**Symptom.** A writer in constant use gets `EXPIRED` for a new increment, once a home region has forgotten another writer.

**Cause.** `open_run` in crates/store/src/writers/validation.rs refuses to register an alias unless the writer was issued after
the last use of every writer that the home region has forgotten.

**Fix.** None has been tried.

**Tests.** `promise/old_writer_expires_in_home_region`, which is expected to fail.
