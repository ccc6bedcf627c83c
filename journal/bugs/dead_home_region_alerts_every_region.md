# A dead home region alerted as an outage of every region

**Found by** an independent tester (a model), in release 0.3.0.

**Symptom.** With the home region of one keyspace down, `latchdb_ready` was 0 everywhere. `LatchdbRegionRefusesUpdates` fired for every region, while
their status said `ready` and gave no reason. A real outage of a second region would have changed no alert.

**Cause.** Two [earlier](ready_metric_ignores_refusals.md) [fixes](unfinished_move_gives_no_signal.md) put conditions of a keyspace into a metric of a replica.

**Fix.** They have their own metric, `latchdb_keyspace_refusing_updates`, with one critical alert for each keyspace, and a line in `latchdb status`.
Only dropping them from `latchdb_ready` would have brought both earlier bugs back.

**Cost.** The alert rules of 0.3.0 no longer notice such a keyspace, and must be replaced.

**Tests.** `deployment/dead_home_region_alerts_every_region`, and `deploy/alerts.test.yml`. The scripts of the earlier bugs read the new metric.
