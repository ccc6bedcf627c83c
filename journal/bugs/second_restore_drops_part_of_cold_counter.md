# A restore kept only the greater part of a counter that was partly cold

**Found by** an independent tester (a model), at `75b4de3f`.

**Symptom.** A backup had a counter of 15, and its restore had 10.

**Cause.** In the destination of a move, a key can have its copied total in a cold record, and later increments in a record from memory. The restore put the sum of each
record into column 0, where their join is the maximum.

**Fix.** In a destination, the copied total goes to the new cluster's copy column, and the increments to the column of the new home region. The conversion of a record then
commutes with the join. Joining both records first would have needed memory for the whole keyspace.

**Tests.** `backup/second_restore_drops_part_of_cold_counter` and `restore_adds_a_copied_total_to_increments_that_are_in_another_record`.
