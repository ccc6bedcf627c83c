# No critical alert fired while a restored cluster sealed nothing

**Found by** an independent tester (a model).

**Symptom.** Without `replica accept-loss`, no round became final, and only a warning fired.

**Cause.** `LatchdbSealsStalled` needed a lagging stream, and the hold after a restore is none.

**Fix.** It also counts a replica whose oldest closed key has waited for over 5 s, unless `LatchdbSpanningSealsStalled` covers
that.

**Tests.** `deployment/restored_cluster_stalls_seals_without_page`, `deploy/alerts.test.yml`.
