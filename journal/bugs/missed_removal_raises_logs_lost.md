# A replica that had missed a removal raised a false `logs_lost`

**Found by** an independent tester (a model).

**Symptom.** In a region of seven, one replica is cut off while another of its failure group is removed. One disk is then lost.
After the heal, `logs_lost` was raised, and `schema seal` was refused until `accept-loss`.

**Cause.** The fix of [destroyed_pair_raises_no_alarm](destroyed_pair_raises_no_alarm.md). `ConfirmRemoval` is sent
once, so the cut-off replica took the removed one's log for lost, and paired it with the lost disk.

**Fix.** Each replica stores the confirmed removals in `peer_logs`. Before one closes the substitute of a pair with a removed replica, it asks
every member of its region, or after 3.5 s every reachable one, and over half of all. One that is checking that removal replies only afterwards.

**Rejected.** Recording the kind of the removal with it. A removal takes effect before its second check, which can still fail.

**Cost.** Two messages of wire version 5. The alarm for such a pair waits until over half of the region is reachable. Barriers wait meanwhile.

**Tests.** `recovery/missed_removal_raises_logs_lost`.
