# A held `FILL` overtook an earlier one that got `UNKNOWN`

**Found by** an independent tester (a model). Release 0.2.0 has it too.

**Symptom.** With a paused member of the home region, pipelined `FILL k 0 a` and `FILL k 0 b` got `UNKNOWN` and `OK`, and the round was final with b.

**Cause.** Only the updates of the same request were refused after a transient error of a `SEAL` or `FILL`. A connection submitted its held
updates whatever the outcome of the request that they had waited for.

**Fix.** The connection refuses the held updates of those keys. One that it reads after the error is not refused, since it may be the retry.

**Tests.** `ordering/held_fill_passes_unknown_fill`.
