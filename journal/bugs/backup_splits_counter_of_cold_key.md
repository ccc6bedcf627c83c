# A restore lost increments of a cold key that a state delta had raised

**Found** by reading, during [the deferral of late increments](damaged_counter_block_stalls_stream.md). Only a test of the store has shown it.

**Symptom.** A closed counter was on disk with 5 from each of two regions. A state delta raised one of those to 6, and a backup began before the key was loaded.
The restored total was below 11.

**Cause.** The backup had two records of the key: the cold one, and the part in memory, with only the columns of the adopted regions. A restore sums the columns of
each record, and keeps the greater sum. The copy of a move had the same mistake.

**Fix.** A backup gets a further record with the whole value of each such key. A move waits for the load of the key.

**Cost.** A backup reads and stores each such key once more.

**Tests.** `restore_has_the_total_of_a_key_that_a_state_delta_has_raised_before_its_load` and `move_copies_the_total_of_a_key_that_is_not_loaded_yet`.
