# After a restore with a fallback, `schema seal` seals an empty copy of a move's destination (open)

- **Found** by an independent tester (a model).
- **Symptom:** two keyspaces were moved after the fallback backup. The restored shard begins only the first move, and rejects the second until
  `accept-loss`. `schema seal` of the second destination then succeeds: a key of the backup that had read yes reads `NEVER`, and the move is
  rejected for good. With the moves `a` to `b` and `b` to `c`, both repetitions and `cancel-move a` are rejected, and the shard refuses updates.
- **Cause:** `BackupHeader::begin_missing_move` begins one move. `copy_missing_keyspace` then takes the missing destination for an interrupted
  addition, and creates it empty, although the shard still has the source.
- **Test:** the script of this name.
