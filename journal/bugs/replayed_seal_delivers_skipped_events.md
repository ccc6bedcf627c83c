# A repeated `schema seal` delivers events that a group without backfill had skipped

**Found by** an independent tester (a model), at `8a48ad30`.

**Symptom.** The lost cluster sealed a keyspace with `requires_seal`, and then added an `outcome` trigger with `--no-backfill`. After the steps of
docs/backup.md#restore, the group receives the rounds that only `schema seal` had closed. A `FEEDACK` before `accept-loss` gets `LAGGING`.

**Cause.** Step 7 repeats `schema seal` after the activation. `has_suspended_outcome` in `crates/store/src/feed/suspended_events.rs` counts only
closed or final keys as old.

**Test.** `backup/replayed_seal_delivers_skipped_events`.
