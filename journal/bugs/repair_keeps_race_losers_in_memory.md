# A repair or a restore kept the losers of races in memory

**Found by** reading, during [the fix for moves](move_loads_sealed_race_losers.md).

**Symptom.** In a test of the store, all 100 closed finishers of a race with 2 positions kept their entries until the end of the installation.

**Cause.** No race is decided during an installation, so every finisher seemed to await an acknowledgement.

**Fix.** While a repair, a restore or a replay is short of memory, a key leaves as a loser if other claims and candidates fill its race. Only a claim
from elsewhere can still make it a winner, and joining that claim loads the key again.

**Cost.** A repair can read each winner once more. It needs wire version 7. The numbers of a sealed `counter`, `max` or `min` keyspace that is not
sealable still stay, because a checkpoint cannot record their pending load.

**Tests.** `losers_of_a_race_leave_memory_during_a_repair_and_the_winners_return`.
