# Queries of a heavily disputed slot stall a replica

**Found by** an independent tester (a model).

**Symptom.** 8,000 `FILLED` queries of a round with 300,000 values in one slot stopped the engine for 26 s.

**Cause.** They visited every value, but were charged for the slots.

**Fix.** `FILLED`, `DISPUTED`, `OUTCOME` and the validation of a `RULE` skip from slot to slot. `CONFLICTS` is charged for every
value, also if its reply is too large.

**Tests.** `limits/queries_of_disputed_slot_stall_replica`.
