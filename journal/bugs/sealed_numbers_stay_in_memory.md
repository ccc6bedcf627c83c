# Open: a sealed `counter`, `max` or `min` keyspace that is not `sealable` stays in memory

- **Found** as the limit of [an earlier fix](sealed_keyspace_never_leaves_memory.md).
- **Cause:** such a keyspace keeps each number in the key table itself. Eviction, loads, stubs and the digest of cold files all work on cells, which it lacks.
- **Not built:** converting the table to cells at the seal. That needs the memory of both forms at once, in a store that is sealed because it is full.
  A keyspace that is declared `sealable` has cells from the start, and `schema retire` frees either kind.
- **Test:** `cold/sealed_numbers_stay_in_memory`, which is expected to fail.
