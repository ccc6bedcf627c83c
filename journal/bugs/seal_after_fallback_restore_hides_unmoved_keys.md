# After a restore with a fallback, `schema seal` seals an empty copy of a move's destination

- **Found** by an independent tester (a model).
- **Symptom:** two keyspaces were moved after the fallback backup. The restored shard begins only the first move, and rejects the second until
  `accept-loss`. `schema seal` of the second destination then succeeds: a key of the backup that had read yes reads `NEVER`, and the move is
  rejected for good. With the moves `a` to `b` and `b` to `c`, both repetitions and `cancel-move a` are rejected, and the shard refuses updates.
- **Cause:** `BackupHeader::begin_missing_move` begins one move. `copy_missing_keyspace` then takes the missing destination for an interrupted
  addition, and creates it empty, although the shard still has the source.
  `schema apply` could do the same. In the chain, shard 0 rejected the first move because its destination was retired.
- **Fix:** a schema names each finished move in a comment. No addition gives a shard a keyspace that descends from one which that shard has not retired.
  A repeated move skips the shards that have finished it and retired its destination.
- **Rejected:** beginning every move in the restore. A keyspace cannot receive and send keys at once, and a prepared move blocks the others.
- **Cost:** the later moves wait for `accept-loss`.
- **Test:** the script of this name, and `chained_moves_resume_after_fallback_restore`.
