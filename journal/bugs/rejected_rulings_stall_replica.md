# Rulings on a large round stalled a replica

**Found by** an independent tester (a model).

**Symptom.** 4,000 rejected rulings on a round with 65,536 slots stopped the engine for 15 s.

**Cause.** Each visited every slot, once for the comparison and once for the message.

**Fix.** Both use the [stored disputed indexes](outcomes_of_ruled_round_stall_replica.md). A repeated ruling looks up only the slots that it names.

**Tests.** `limits/rejected_rulings_stall_replica`.
