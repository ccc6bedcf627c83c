# A counter keyspace whose home region was lost stayed read-only (K52)

**Found by** the project itself, as known issue K52.

**Symptom.** After `declare-destroyed` of its home region, the keyspace refused updates, and `schema move` refused its type.

**Cause.** A move copies cells as joins. The join of a counter column is `max`, which does not commute with the increments that follow the copy.

**Fix.** The destination must have a home region, so only that region's column gets increments. Each total is copied into another column,
which every snapshot joins, whichever regions it adopts. A restore drops an unfinished copy, since it merges the columns and repeats the copy.

**Rejected.** Copying by increments. A second attempt would have to fence the delayed updates of the first, through a writer in the catalog.

**Cost.** It needs wire version 5. The destination keeps its keys in memory until the move has ended.

**Tests.** `counters/counter_of_lost_home_stays_read_only`, and `counter_moves` in the store's tests.
