# A replayed increment gets `EXPIRED` at the destination of a repeated move

**Found by** an independent tester (a model), at `8a48ad30`.

**Symptom.** The writer is in the backup, and its increment followed a move. The manual sends it to the destination, which replies `EXPIRED` ("an
earlier one may have counted"), so the final value lacks it. Before `2a51a287`, the manual sent it to the source, where it counted.

**Cause.** `Writers::find_source_dot` in `crates/store/src/deduplication/writers/moves.rs` returns `Forgotten` for every unused dot of a writer from
before `backup_timestamp`, also if the move began after the restore and no region was omitted.

**Test.** `backup/replayed_increment_expires_after_move`.
