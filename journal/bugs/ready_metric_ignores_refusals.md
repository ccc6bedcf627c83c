# `latchdb_ready` was 1 at replicas that refused updates

- **Found by** an independent tester (a model).
- **Symptom:** with a home region unreachable, or at the memory limit, a whole region refused updates, and its critical alert could not fire.
- **Cause:** the metric was `is_ready`, which omits both, since `check-restart` must pass in those states.
- **Fix:** the status has the new field `is_refusing_some_updates`, and the metric is 0 while that is set. A keyspace that an operator is sealing, moving or
  retiring does not count.
- **Tests:** `deployment/ready_metric_ignores_refusals`.
