# A replayed increment gets `EXPIRED` at the destination of a repeated move

**Found by** an independent tester (a model), at `8a48ad30`.

**Symptom.** The writer is in the backup, and its increment followed a move. The manual sends it to the destination, which replies `EXPIRED` ("an
earlier one may have counted"), so the final value lacks it. Before `2a51a287`, the manual sent it to the source, where it counted.

**Cause.** `Writers::find_source_dot` in `crates/store/src/deduplication/writers/moves.rs` returns `Forgotten` for every unused dot of a writer from
before `backup_timestamp`, also if the move began after the restore and no region was omitted.

**Fix.** A restore drops only the aliases of omitted regions, and requires the home of every keyspace that can still be moved. A dropped alias can thus have
counted in a destination only through a move that had finished in the backup. An unused dot now gets `EXPIRED` only if such a move is among those that led
to the keyspace, and the writer precedes it.

**Cost.** None. A third check of `backup/moved_counter_retry_counts_after_restore` shows that a later move does not hide the earlier one.

**Test.** `backup/replayed_increment_expires_after_move`.
