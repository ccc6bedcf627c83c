# A writer that is older than a move in the backup cannot replay its increments

**Found by** an independent tester (a model), at `847ae2e2`.

**Symptom.** A long-lived writer increments the destination of a finished move. After a restore with the same regions, each of its increments since the
backup gets `EXPIRED` without `not_counted`, so the final value is 1 instead of 11. This is the stated cost of
[an earlier fix](moved_counter_retry_counts_after_restore.md), but neither the known issues nor the steps after a restore mention it.

**Cause.** `Writers::may_lack_source_alias` in `crates/store/src/deduplication/writers/moves.rs` assumes that the restore has dropped an alias, even if it
has omitted no region.

**Fix.** Only the home region of a move's source has aliases for it, and only of writers that it has not issued. An unused dot is therefore accepted if the source
had no home, if that home issued the writer, or if the only restore since the move has kept that region.

**Rejected.** A record of the dropped aliases in the restored table would be exact, but a cluster that an earlier release has restored lacks it. Testing only whether
the region exists would count twice after one restore has omitted it and a second one has created it again.

**Cost.** A writer of another region still gets `EXPIRED` if the restore omits the home of the source, or if two restores have followed the move.

**Tests.** `backup/earlier_move_expires_replayed_increments`, and the store test `writer_from_before_a_move_expires_only_if_a_restore_may_have_dropped_its_alias`.
