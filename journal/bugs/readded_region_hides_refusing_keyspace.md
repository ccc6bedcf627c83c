# A read-only keyspace is no longer reported once its destroyed home is added again

**Found by** an independent tester (a model), in release 0.4.0.

**Symptom.** us is destroyed, and later added again under its name. A keyspace with `home_region = "us"` refuses every update for good, with "its home region was declared destroyed". Yet every replica is
ready, `refusing_keyspaces` is empty, and `latchdb_keyspace_refusing_updates` names nothing, so `LatchdbKeyspaceRefusesUpdates` resolves as if the rebuild had repaired the keyspace.

**Promise.** M9, M6. docs/runbook.md#lost-region, step 5, relies on that alert.

**Trigger.** Rebuilding a lost region under its old name, which docs/operations.md#remove-a-region allows.

**Runs.** 4 of 4; control 0 of 4.

**Cause.** `list_refusing_keyspaces` (crates/replica/src/monitoring/status.rs) names such a keyspace only while its home has no reachable member. It does not test for the infinite regional watermark, as `check_home_regions` does.

**Other places.** By reading, the same holds for keyspaces with `survives = "region"` if spanning members are added after all were destroyed.

**Fix.** The status and the schema's check share `is_destroyed_home`. The keyspace has the reason `home_region_destroyed`, with or without new members.
The spanning region is a home region, so the same test covers it. There is no cost.

**Test.** `membership/readded_region_hides_refusing_keyspace`.
