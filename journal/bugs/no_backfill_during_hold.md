# A group without backfill that was added before `accept-loss` got old rounds

**Found by** an independent tester (a model).

**Symptom.** After `accept-loss`, the group received the rounds that were closed before it was added.

**Cause.** The activation relied on the finality of its catalog change to make every earlier closed key final. The hold after a
restore stops only that of user keyspaces.

**Fix.** The activation of an outcome group waits while an unmarked key of its keyspace is closed and not final. Other groups are
activated meanwhile, so a barrier starts again when its groups change.

**Cost.** During a hold, such a `schema apply --no-backfill` completes only after `accept-loss`, and so do retirements.
That broke the replay, and [another fix](replayed_no_backfill_skips_later_rounds.md) has replaced the wait.

**Tests.** `feeds/no_backfill_during_hold`.
