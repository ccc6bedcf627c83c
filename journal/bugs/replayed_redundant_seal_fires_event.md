# The replay of a `SEAL` that followed `schema seal` fires a new event

**Found by** an independent tester (a model), at `847ae2e2`.

**Symptom.** In a sealed keyspace, the `SEAL` of an unwritten key gets `OK` and fires nothing. Replayed after a restore, it creates the key and fires
its `outcome = "sealed"` trigger.

**Cause.** `Preparation::convert_operation` in `crates/store/src/validation/stages.rs` acknowledges it as `RedundantSeal`, so step 4 of `docs/backup.md`
replays it. The keyspace is open until step 7.

**Fix.** The restored cluster gets the same commands as if the `SEAL` had preceded `schema seal`, so only the lost one can tell them apart. A sealed keyspace with an
`outcome` trigger now replies `SEALED` to the `SEAL` of an unwritten key, as to any update that came too late, and step 4 leaves it out. The `SEAL` of a written key,
and that of a round, still get `OK`: the seal of the keyspace fires the same events.

**Cost.** A client gets that error instead of `OK`, and a source connector rejects the message. Without such a trigger the reply stays `OK`, so a trigger that is
added later with `--backfill` can still get this event after a restore.

**Tests.** `backup/replayed_redundant_seal_fires_event`, which now replays the `SEAL` only if it was acknowledged, and the store test
`sealed_keyspace_rejects_a_seal_whose_replay_would_fire_a_new_event`.
