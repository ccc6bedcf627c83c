# After a restore, a race without backfill gives a paid position to another key

**Found by** an independent tester (a model), at `a5dcd6eb`.

**Symptom.** The repeated `schema apply --no-backfill --earlier-updates-replayed` of a race times out if an earlier finisher was replayed. The
`FEEDACK` of step 5 then gets `LAGGING`, and after `accept-loss` the paid position is delivered for a second key.

**Cause.** `Store::list_activatable_groups` in `crates/store/src/feed/activation.rs` keeps the group inactive until `accept-loss`, and an inactive
group refuses `FEEDACK`. `docs/backup.md` needs both before `accept-loss`.

**Fix.** As for [rounds](replayed_no_backfill_skips_later_rounds.md): the activation acknowledges the unmarked keys whose claims are undecided, and does not wait.
It gives them no replayed claim, because that would precede the `FEEDACK` of another group, which knows the true order.

**Cost.** Unless the operator acknowledges the skipped winners too, a paid key can get a lower position than it had. It is paid once.

**Test.** `backup/replayed_no_backfill_reassigns_race_position`.
