# `restore` accepted a backup from which no replica could start

**Found by** an independent tester (a model).

**Symptom.** A backup with valid checksums, whose records did not match its schema, was restored. Every replica then exited.

**Cause.** `restore` copied most records without decoding them.

**Fix.** It first installs every chunk into a scratch store, which it replaces at 64 MiB.

**Cost.** A restore decodes the backup once more.

**Tests.** `backup/restore_accepts_records_of_other_type`.
