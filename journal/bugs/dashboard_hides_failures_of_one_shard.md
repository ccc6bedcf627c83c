# The dashboard hid the failures of one shard

**Found by** an independent tester (a model).

**Symptom.** With two shards, it showed no unreachable member for a dead replica, and half of the unpaid prizes.

**Cause.** A replica reports only its shard, and the panels took the minimum or maximum of all replicas.

**Fix.** Those panels and "Keys" aggregate each shard, and then add up. `LatchdbRegionUnreachable` judges each shard by itself
too.

**Tests.** `deployment/dashboard_hides_failures_of_one_shard`, `deploy/alerts.test.yml`.
