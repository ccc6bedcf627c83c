# The replay of a `SEAL` that followed `schema seal` fires a new event

**Found by** an independent tester (a model), at `847ae2e2`.

**Symptom.** In a sealed keyspace, the `SEAL` of an unwritten key gets `OK` and fires nothing. Replayed after a restore, it creates the key and fires
its `outcome = "sealed"` trigger.

**Cause.** `Preparation::convert_operation` in `crates/store/src/validation/stages.rs` acknowledges it as `RedundantSeal`, so step 4 of `docs/backup.md`
replays it. The keyspace is open until step 7.

**Test.** `backup/replayed_redundant_seal_fires_event`.
