# A huge interval panics a replica

**Found by** an independent tester (a model).

**Symptom.** With `checkpoint_interval_ms` at 2^63 - 1, the replica started, and panicked when it scheduled a checkpoint. Other
huge intervals gave a replica that was never ready.

**Cause.** No interval had a range, and their products overflowed.

**Fix.** Loading the configuration rejects a checkpoint interval above 100 years, and any other above a day.

**Tests.** `limits/huge_checkpoint_interval_panics`.
