# A move held every sealed loser of a race in memory

**Found by** an independent tester (a model).

**Symptom.** Under a limit of 16 MiB, a move took the stores to 28 MiB.

**Cause.** A key that meets the condition of a race leaves only once it has lost. The destination decides no claim before the move ends.

**Fix.** The destination gets exactly the claims of its source, so eviction asks the source's race whether the key has lost. A repair and a
restore have no such table. By reading, they still keep the entries of losers until their end.

**Tests.** `schema/move_loads_sealed_race_losers`.
