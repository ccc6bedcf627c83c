# A repeated `--no-backfill` delivers the old winners of a race whose keys are cold

**Found by** an independent tester (a model), at `847ae2e2`.

**Symptom.** Between a restore and `accept-loss`, a group is added to a race with `--no-backfill --earlier-updates-replayed`. After `accept-loss`, it
receives every old winner whose key was sealed and cold, so a prize that another group has paid is paid again. If the same command adds the race, it
happens in most runs, also to keys that were final in the backup.

**Cause.** The claims are undecided, so only `Store::list_suspended_keys` in `crates/store/src/feed/suspended_events.rs` can acknowledge them. It calls
`is_old_event` in `crates/store/src/feed/activation.rs`, which requests no load for a threshold trigger. `read_summary` of a `Summary::Closed` stub has
no value, so the key does not meet the condition, and the activation proceeds without it.

**Fix.** The activation no longer reads the value of a key with a claim. During the suspension, each inactive group of a race collects the names for which the
trigger fires, until they are acknowledged. A backfill evaluates the keys in memory again, and loads those with a stub. The group's sweep loads the others.

**Rejected.** Acknowledging every unmarked key with a claim would not end: once a key has left memory, its acknowledgement looks absent.

**Cost.** See [the fix that shares this one](replayed_feedack_gives_old_event_to_other_group.md).

**Tests.** `backup/replayed_no_backfill_pays_cold_finishers`, and the store test `group_without_backfill_skips_every_replayed_finisher_and_no_later_one`.
