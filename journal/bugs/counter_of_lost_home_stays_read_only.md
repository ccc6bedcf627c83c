# A counter keyspace whose home region is lost stays read-only (K52, open)

**Found by** the project itself, as known issue K52.

**Symptom.** After `declare-destroyed` of its home region, the keyspace refuses updates, and `schema move` refuses its type.

**Cause.** A move copies cells as joins. The join of a counter column is `max`, which does not commute with the increments that follow the copy.

**Fix.** None has been built. Copying each total into the column of the destroyed region would commute, since no increment reaches that column.
But a state delta adopts a column only together with its region's streams, and the copy is in those of another region. It needs a column that every delta joins, which is a new format.

**Tests.** `hang/counter_of_lost_home_stays_read_only`, which is expected to fail.
