# A sealed keyspace with a destroyed home region kept `latchdb_ready` at 0

- **Found by** an independent tester (a model), as a regression of [the fix for that metric](ready_metric_ignores_refusals.md).
- **Symptom:** the critical alert fired in every region for good, although each accepted every update that was still possible.
- **Cause:** only retired keyspaces were exempt from the check of home regions.
- **Fix:** sealed keyspaces are exempt too.
- **Tests:** `deployment/sealed_keyspace_keeps_ready_metric_at_zero`.
