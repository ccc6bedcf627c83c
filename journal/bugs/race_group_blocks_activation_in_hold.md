# During a hold, the new group of a race blocked the activation of other groups

**Found by** an independent tester (a model).

**Symptom.** Until `accept-loss`, a group of an unrelated threshold trigger got `LAGGING`.

**Cause.** All groups share one barrier, and the first fix of [no_backfill_during_hold](no_backfill_during_hold.md) left out only
those of outcome triggers. The hold also keeps claims undecided.

**Fix.** A group that waits for a claim or a ruling is left out too, and a plain threshold waits for neither.

**Tests.** `races/race_group_blocks_activation_in_hold`.
