# A replayed `FEEDACK` gives an old race event to a group without backfill

**Found by** an independent tester (a model), at `847ae2e2`.

**Symptom.** A race is added with `--no-backfill` when more keys meet its threshold than it has positions. A second group with `--backfill` receives
the winners. After a restore and the documented replay, the first group receives a winner that it had skipped.

**Cause.** `Store::list_suspended_keys` in `crates/store/src/feed/suspended_events.rs` acknowledges only the keys with a claim or a candidacy. The second
group exists only after that activation, so its `FEEDACK` comes later, and `put_replayed_claim` then gives a position to a key that had neither.

**Fix.** During the suspension, the activation acknowledges every unmarked key that meets the threshold of an undecided race, with or without a claim.
[The fix for cold finishers](replayed_no_backfill_pays_cold_finishers.md) describes how it finds them.

**Rejected.** A replayed claim could come with an acknowledgement for each group that has acknowledged `first` keys. An import can have acknowledged that many
losers, and the group would then miss a winner.

**Cost.** Between a restore and `accept-loss`, adding a group without backfill to an undecided race scans the keyspace, and logs one acknowledgement for each finisher.
Their names take memory until then, which the memory limit does not count.

**Tests.** `backup/replayed_feedack_gives_old_event_to_other_group`, and the store test `group_without_backfill_skips_every_replayed_finisher_and_no_later_one`.
