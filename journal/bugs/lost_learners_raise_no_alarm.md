# Two learners lost their disks unnoticed while all others were down

**Found by** the project itself, as a limit of [an earlier fix](two_lost_disks_raise_no_alarm.md). An independent tester (a model) wrote its script.

**Symptom.** Seven of nine replicas were killed. The other two acknowledged 100 wins, and returned with empty disks. `schema seal` turned the yes into `NEVER`, with no alarm.

**Cause.** A replica noted an unreachable pair only while it served, and reached another failure group.

**Fix.** That condition is deleted, and a start counts every peer as unreachable.

**Cost.** An old copy of `peer_logs` now always has pairs, so this needed [its version](../outdated-peer-logs.md). A starting or isolated replica tracks a number of
pairs that is quadratic in the size of its region: 507 at 40 members. It stores only those with a lost log.

**Open.** False alarms became more frequent: [5 of 27,696 schedules](undiagnosed_schedules.md), against 2 of 109,000 in 0.3.0. In the three that were traced, the second disk was lost at
the instant at which `check-restart` passed, and a witness that had just restarted closed a substitute for the pair. In seed 44005126 at `f2ecfb13`, the repaired replica also
lost power 60 ms later. Letting `check-restart` wait until the repair is in every `peer_logs` may fix it, and is untried.

**Tests.** `recovery/lost_learners_raise_no_alarm`, `pair_that_writes_while_all_others_are_down_raises_the_alarm_if_it_loses_both_disks`.
