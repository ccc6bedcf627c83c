# A replica that has missed a removal raises a false `logs_lost` (open)

**Found by** an independent tester (a model).

**Symptom.** In a region of seven, one replica is cut off while another of its failure group is removed. One disk is then lost.
After the heal, `logs_lost` is raised, and `schema seal` is refused until `accept-loss`.

**Cause.** By the code, the fix of [destroyed_pair_raises_no_alarm](destroyed_pair_raises_no_alarm.md). `ConfirmRemoval` is sent
once, so the cut-off replica takes the removed one's log for lost, and pairs it with the lost disk. That fix stays, since without
it a loss is silent and a yes becomes `NEVER`.

**Fix.** None has been tried. The removal itself could record whether it was `declare-destroyed`.

**Tests.** `promise/missed_removal_raises_logs_lost`, which is expected to fail.
