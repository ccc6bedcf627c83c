# A move kept its keys with counters in memory

- **Found** as the cost of [moving counters](counter_of_lost_home_stays_read_only.md).
- **Symptom:** the move of cold records with a `counter` took every store beyond its memory limit, until the move ended.
- **Cause:** an increment is no join, so a key with counters left memory only once it was final. No key of a destination is final during its move.
- **Fix:** a closed key that a move has copied leaves at once. Its totals are in a column that gets no increment, so its record joins with any later change.
- **No key remains:** a sealed keyspace cannot be moved, so the other keys with counters are open, and the source has them in memory too.
- **Rejected:** refusing such a move. It is the only remedy for a keyspace whose home region is lost.
- **Tests:** `schema/move_keeps_counters_in_memory`, `closed_keys_with_copied_totals_leave_memory_before_the_destination_opens`.
