# A repeated `--no-backfill` delivers the old winners of a race whose keys are cold

**Found by** an independent tester (a model), at `847ae2e2`.

**Symptom.** Between a restore and `accept-loss`, a group is added to a race with `--no-backfill --earlier-updates-replayed`. After `accept-loss`, it
receives every old winner whose key was sealed and cold, so a prize that another group has paid is paid again. If the same command adds the race, it
happens in most runs, also to keys that were final in the backup.

**Cause.** The claims are undecided, so only `Store::list_suspended_keys` in `crates/store/src/feed/suspended_events.rs` can acknowledge them. It calls
`is_old_event` in `crates/store/src/feed/activation.rs`, which requests no load for a threshold trigger. `read_summary` of a `Summary::Closed` stub has
no value, so the key does not meet the condition, and the activation proceeds without it.

**Test.** `backup/replayed_no_backfill_pays_cold_finishers`.
