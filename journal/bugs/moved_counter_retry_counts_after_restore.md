# A retry at a move's destination counted twice after a restore

**Found by** an independent tester (a model), as a gap in [an earlier fix](moved_counter_retry_gets_false_error.md).

**Symptom.** A counter was moved to another home region, and a backup was restored without the first. The retry of an increment of the source got `OK`.

**Cause.** A restore drops the aliases of the regions that it omits, so their dots looked unused.

**Fix.** In the destination of a move, a writer from before a move that had finished in the backup gets `DUPLICATE` for a known dot, and `EXPIRED` for any other.

**Rejected.** Raising the horizon of the restored table would bar old writers from every keyspace with a home region.

**Cost.** Such a writer cannot add to the destination, even if the restore omitted no region, so its unknown increments there cannot be replayed.

**Tests.** `backup/moved_counter_retry_counts_after_restore`.
