# A new replica held all cold tallies of a race in memory

**Found by** an independent tester (a model).

**Symptom.** Under a limit of 16 MiB, the store of a replica with a replaced disk reached 84 MB.

**Cause, fix and cost.** Those of [the same bug in a move](move_with_race_exceeds_memory_limit.md): the claims are in the last section of a state delta.

**Tests.** `cold/repair_loads_all_cold_tallies_of_race`, and those of that fix.
