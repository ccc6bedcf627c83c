# A failed increment lets a later finisher of its pipeline win

**Found by** an independent tester (a model).

**Symptom.** A pipeline had an increment of ada that failed at the owner of its writer, an acknowledged one that finished ada,
and the finisher of bob. bob won. A crash, a partial cut or a reused dot causes that failure.

**Cause.** `list_finished_races` in `validation/finisher_order.rs` applies a forwarded increment to the copy of its key, as if it
could not fail. The next increment of that key is blocked, but does not count as a possible finisher, so `order_update` does not
block the later finishers.

**Fix.** Once the finisher of a key is outside the batch, each later update of that key counts as a possible finisher. It
[keeps its rank](divided_finishers_commit_one_by_one.md), or else blocks the later finishers.

**Cost.** If the earlier increment takes over 2 s to fail, the rank has expired, and the later finisher is refused.

**Test.** `races/failed_finisher_lets_later_key_win`.
