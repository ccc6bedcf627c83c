# A sealed `counter`, `max` or `min` keyspace that is not `sealable` stayed in memory

**Found** as the limit of [an earlier fix](sealed_keyspace_never_leaves_memory.md).

**Cause.** Such a keyspace keeps each number in the key table itself. Eviction, loads and the digest of cold files all worked on cells, which it lacks.

**Fix.** Eviction converts each number to a cell, so the records have the existing format. Digests and snapshots convert it back, because replicas
that have the number in memory hash and send its inline form. A number has no stub. One that a repair repeats gets an entry, which a set of names marks as partial until
its record is loaded. An acknowledgement requests the load without an entry, since an inline `max` has no bottom value.

**Cost.** It needs wire version 6: 0.3.0 refuses a checkpoint that names files of such a keyspace. A new number costs one more branch, and an update of an existing one nothing.

**Rejected.** Converting the table to cells at the seal needs the memory of both forms at once, in a store that is sealed because it is full. Writing all
numbers to disk and then replacing the table frees nothing until the end, and does not help an empty replica that copies more than fits.

**Tests.** `cold/sealed_numbers_stay_in_memory`, and `cold_numbers_behave_like_those_in_memory`, which compares random schedules with a store that evicts nothing.
