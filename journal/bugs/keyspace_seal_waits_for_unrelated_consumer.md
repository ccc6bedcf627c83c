# A keyspace seal waited for the consumer of another keyspace

**Found by** an independent tester (a model).

**Symptom.** `schema seal` stayed in progress, and its keyspace refused updates.

**Cause.** A seal waits for every activation, an activation for its sweep, and the only sweep was paused on a third keyspace.

**Fix.** That of [backfill_waits_for_other_group](backfill_waits_for_other_group.md). An activation now waits only for its own
group's sweep, which its own acknowledgements advance.

**Tests.** `schema/keyspace_seal_waits_for_unrelated_consumer`.
