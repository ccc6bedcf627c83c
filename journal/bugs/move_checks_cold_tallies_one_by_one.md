# A move checked about 50 cold tallies a second (K61)

**Found by** a review of the code.

**Symptom.** A move of cold sealed tallies to another cap took 20 ms a key, while the keyspace refused updates.

**Cause.** `find_inconvertible_key` loaded the stub of every closed tally, and ended its step at the first key that needed a load.

**Fix.** It skips the stub of a closed key, whose record is the whole key and is checked with the files. It requests the loads of all open tallies of
a step together.

**Tests.** `check_of_a_move_loads_no_closed_tally_and_the_open_ones_together`.
