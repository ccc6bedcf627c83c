# Limit: the migration from 0.1.0 accepts a foreign segment that contradicts nothing

- **Found** as the limit of [the fix of K13](migration_accepts_foreign_files.md).
- **Symptom:** a segment that another cluster of the same schema wrote after a restart gives all replicas its keys.
- **Why no fix exists:** a segment of storage version 1 names no cluster. Its streams look like those that a cut-off pair has opened, and refusing
  those would lose acknowledged updates. Every later version labels its files.
- **Test:** `upgrade/migration_accepts_later_foreign_segment`, which is expected to fail.
