# A new group without a consumer stopped the backfill of every other keyspace

**Found by** an independent tester (a model).

**Symptom.** The other keyspace's group got `LAGGING` and none of its 10,000 events.

**Cause.** The store had one sweep, which stayed paused on the first keyspace.

**Fix.** That of [backfill_waits_for_other_group](backfill_waits_for_other_group.md).

**Tests.** `feeds/backfill_waits_for_other_keyspace`.
