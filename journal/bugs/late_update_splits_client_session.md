# A late update moves a client to the other side of a partition

**Found by** an independent tester (a model).

**Symptom.** In a region cut, one update to a closed key made both libraries leave their healthy region. The session then covered
both sides, and every query failed until the heal, with `REFUSED` or `UNKNOWN`.

**Cause.** They took the `UNKNOWN` that says that seals wait for a failure of the replica. The last attempt of a query, which the
deadline cut short, replaced the earlier `LAGGING`.

**Fix.** That reply, and the one of an undecided ruling, demotes no replica. Its update is retried only in the same region, and
only if a whole attempt fits into the request timeout. A query keeps an earlier `LAGGING`.

**Cost.** Such an update gets two attempts with the default timeout. While the Rust client waits for one, it can still take its
replicas for stalled, and send a concurrent update elsewhere.

**Tests.** `clients/late_update_splits_client_session`.
