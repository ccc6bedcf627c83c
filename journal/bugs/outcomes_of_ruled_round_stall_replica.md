# `OUTCOME` queries of a large ruled round stalled a replica

**Found by** an independent tester (a model).

**Symptom.** 4,000 queries of a round with 65,536 slots stopped the engine for 12 s.

**Cause.** Each visited every slot to test its ruling, before the check of the reply size, and was not charged for that.

**Fix.** A round keeps its disputed indexes in memory. The query checks the reply size first, and is charged for the slots even if it is pending.

**Cost.** 24 bytes for each large or disputed round, and 4 for each disputed slot. No format changes.

**Tests.** `limits/outcomes_of_ruled_round_stall_replica`.
