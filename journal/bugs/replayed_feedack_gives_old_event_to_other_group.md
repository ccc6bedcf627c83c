# A replayed `FEEDACK` gives an old race event to a group without backfill

**Found by** an independent tester (a model), at `847ae2e2`.

**Symptom.** A race is added with `--no-backfill` when more keys meet its threshold than it has positions. A second group with `--backfill` receives
the winners. After a restore and the documented replay, the first group receives a winner that it had skipped.

**Cause.** `Store::list_suspended_keys` in `crates/store/src/feed/suspended_events.rs` acknowledges only the keys with a claim or a candidacy. The second
group exists only after that activation, so its `FEEDACK` comes later, and `put_replayed_claim` then gives a position to a key that had neither.

**Test.** `backup/replayed_feedack_gives_old_event_to_other_group`.
