# After a restore, a race without backfill gives a paid position to another key

**Found by** an independent tester (a model), at `a5dcd6eb`.

**Symptom.** The repeated `schema apply --no-backfill --earlier-updates-replayed` of a race times out if an earlier finisher was replayed. The
`FEEDACK` of step 5 then gets `LAGGING`, and after `accept-loss` the paid position is delivered for a second key.

**Cause.** `Store::list_activatable_groups` in `crates/store/src/feed/activation.rs` keeps the group inactive until `accept-loss`, and an inactive
group refuses `FEEDACK`. `docs/backup.md` needs both before `accept-loss`.

**Test.** `backup/replayed_no_backfill_reassigns_race_position`.
