# With ioredis `Cluster`, a `SEAL` passed the earlier updates of its key

**Found by** an independent tester (a model), in 0.4.0.

**Symptom.** Three `TALLY` calls and a `SEAL` were sent without awaiting each. For almost half of the keys, a tally got `SEALED`.

**Cause.** ioredis takes key positions from its own table, and sends any other command to a random replica. The commands of one key thus use different
connections, and no server can tell their order.

**Fix.** The manual warns against `call`, and has a function that gives ioredis the key. The script now runs that function from the manual, with the
same workload and expectation.

**Limit.** A plain `call` still has no order.

**Tests.** `shards/ioredis_seal_passes_earlier_updates`, and for the limit `shards/ioredis_call_lets_seal_pass`.
