# An update that a barrier had refused did not block the `SEAL`

**Found by** an independent tester (a model), in 0.4.0.

**Symptom.** The second of two contradicting results was refused because the first had failed. After the retry of the first, the `SEAL` got `OK`, and
the round was final without its conflict.

**Cause.** No refusal by a barrier was remembered, so that the updates behind a failed `SEAL` could not block its retry.

**Fix.** Such a refusal is remembered unless a `SEAL` of the key has failed before it.

**Tests.** `ordering/refusal_by_barrier_blocks_no_seal`, `update_after_a_failed_seal_does_not_block_the_retries_in_their_order`.
