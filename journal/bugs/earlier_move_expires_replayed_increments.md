# A writer that is older than a move in the backup cannot replay its increments

**Found by** an independent tester (a model), at `847ae2e2`.

**Symptom.** A long-lived writer increments the destination of a finished move. After a restore with the same regions, each of its increments since the
backup gets `EXPIRED` without `not_counted`, so the final value is 1 instead of 11. This is the stated cost of
[an earlier fix](moved_counter_retry_counts_after_restore.md), but neither the known issues nor the steps after a restore mention it.

**Cause.** `Writers::may_lack_source_alias` in `crates/store/src/deduplication/writers/moves.rs` assumes that the restore has dropped an alias, even if it
has omitted no region.

**Test.** `backup/earlier_move_expires_replayed_increments`.
