# One damaged cold block stopped all eviction

**Found by** an independent tester (a model).

**Symptom.** With one flipped bit and a peer down, a replica refused two thirds of the events for new keys.

**Cause.** A flush failed as a whole if the previous record of one victim was unreadable, and each rotation selected that key again. Every merge that
included the file failed too.

**Fix.** A flush skips such a victim and reports the damage. Merges take only the files that are newer than a damaged one.

**Cost.** The keys of the block stay in memory until the repair.

**Tests.** `cold/cold_damage_stops_eviction` and `damaged_block_keeps_only_its_own_keys_in_memory_and_stops_no_merge`.
