# Open: a move keeps its keys with counters in memory

- **Found** as the cost of [moving counters](counter_of_lost_home_stays_read_only.md).
- **Symptom:** the move of cold records with a `counter` takes every store beyond its memory limit, until the move ends.
- **Cause:** an increment is no join, so a key with counters leaves memory only once it is final. No key of a destination is final during its move.
- **Rejected:** refusing such a move. It is the only remedy for a keyspace whose home region is lost.
- **Test:** `crash/move_keeps_counters_in_memory`, which is expected to fail.
