# A region cannot restart if `/ready` gates its replicas' start (limit)

**Found by** an independent tester (a model), as the first form of [`readiness_gates_block_full_restart`](readiness_gates_block_full_restart.md).

**Symptom.** A StatefulSet by default starts a pod only once the previous one is ready, and publishes a pod's name only once it is ready. With `/ready` as the probe, no replica of a stopped region becomes ready.

**Why it is a limit.** Under either gate, the first replica reaches no peer until it passes `/ready`. It receives the same messages as a replica that restarts behind a partition, perhaps with an old disk,
which must not answer before it has caught up. It refuses every request in both cases, so a passing `/ready` would send clients to a replica that serves none of them.

The chart sets `podManagementPolicy: Parallel` and `publishNotReadyAddresses`, and the other script fails if it loses either.

**Test.** `deployment/default_readiness_gates_block_full_restart`, which is listed as a limit.
