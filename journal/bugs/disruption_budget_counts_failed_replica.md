# The chart's disruption budget counted a replica that could not log

**Found by** an independent tester (a model).

**Symptom.** With one failing disk, a node drain could evict a second replica, and the region refused every update.

**Cause.** The readiness probe was `/health`, which passes while the engine responds.

**Fix.** The probe is `/ready`. The chart starts its pods in parallel and publishes their addresses at once, so the probe gates
neither.

`readiness_gates_block_full_restart` applied both gates whatever the chart said, and now takes them from the chart, like the
probe. `test_rendered_pods_pass_their_probes_and_pay_a_prize` expects the probes to pass after `bootstrap`.

**Cost.** No pod of a new cluster is ready before `bootstrap`, so `helm install --wait` would time out.

**Tests.** `deployment/disruption_budget_counts_failed_replica`.
