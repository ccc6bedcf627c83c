# `schema seal` replied `ERR` after it had taken effect (K60)

- **Found by** the simulator.
- **Symptom:** one replica had replied `SEALED`, another operator retired the keyspace, and the request then got `ERR`, which
  means that it had no effect.
- **Cause:** each step plans again, and the plan failed for a retired keyspace.
- **Fix:** the request succeeds if the keyspace was sealed before its retirement. It gets `UNKNOWN` if the seal had only begun
  here, since `FinishSeal` is deferred and may have taken effect elsewhere. `schema apply` likewise gets `UNKNOWN` if its plan
  fails after its own change.
- **Cost:** none.
- **Tests:** `seal_that_has_taken_effect_is_not_reported_as_rejected_after_a_retirement` in the simulator.
