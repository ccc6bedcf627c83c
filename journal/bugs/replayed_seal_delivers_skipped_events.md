# A repeated `schema seal` delivers events that a group without backfill had skipped

**Found by** an independent tester (a model), at `8a48ad30`.

**Symptom.** The lost cluster sealed a keyspace with `requires_seal`, and then added an `outcome` trigger with `--no-backfill`. After the steps of
docs/backup.md#restore, the group receives the rounds that only `schema seal` had closed. A `FEEDACK` before `accept-loss` gets `LAGGING`.

**Cause.** Step 7 repeats `schema seal` after the activation. `has_suspended_outcome` in `crates/store/src/feed/suspended_events.rs` counts only
closed or final keys as old.

**Fix.** The steps were wrong: they gave the same commands for both orders of the seal and the group, so no replica could tell which events were old. Such a
group is now added in step 7, after the seal. The keyspace accepted no update in between, so the group skips the same events. The refusal of
`schema apply --no-backfill` says so, and the script follows the new steps.

**Rejected.** Beginning the seal before `accept-loss`: the activation would have to find the old events among all keys, including cold ones.

**Cost.** The operator must omit the group from the files of step 3. The command cannot detect a false `--earlier-updates-replayed`.

**Test.** `backup/replayed_seal_delivers_skipped_events`.
