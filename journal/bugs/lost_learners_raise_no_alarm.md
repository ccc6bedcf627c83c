# Two learners lost their disks unnoticed while all others were down

**Found by** the project itself, as a limit of [an earlier fix](two_lost_disks_raise_no_alarm.md). An independent tester (a model) wrote its script.

**Symptom.** Seven of nine replicas were killed. The other two acknowledged 100 wins, and returned with empty disks. `schema seal` turned the yes into `NEVER`, with no alarm.

**Cause.** A replica noted an unreachable pair only while it served, and reached another failure group.

**Fix.** That condition is deleted, and a start counts every peer as unreachable.

**Cost.** An old copy of `peer_logs` now always has pairs, so this needed [its version](../outdated-peer-logs.md). A starting or isolated replica tracks a number of
pairs that is quadratic in the size of its region: 507 at 40 members. It stores only those with a lost log.

**Tests.** `recovery/lost_learners_raise_no_alarm`, `pair_that_writes_while_all_others_are_down_raises_the_alarm_if_it_loses_both_disks`.

## False alarms after that fix

**Symptom.** [5 of 27,696 schedules](undiagnosed_schedules.md) raised a false `logs_lost`, against 2 of 109,000 in 0.3.0. In the three that were traced, the second disk was lost at
the instant at which `check-restart` passed, and a witness closed a loss record for the pair. In seed 44005126 at `f2ecfb13`, the repaired replica also lost power 60 ms later.

**Cause.** A loss record raises no alarm if the first replica has recorded a copy of the second log. A timer adds that entry, and a background job writes it to `peer_logs`.
`check-restart` waited for neither. Since every start exposes every pair, more witnesses ask for that entry.

**Fix.** `check-restart` fails until the replica's own `peer_logs` has, on disk, a copy of the running process of every peer. The rules that raise the alarm are unchanged, so it hides no loss.

| Other option | Outcome |
|---|---|
| Wait only for the entry in memory | A power loss erases it, and the test raises the alarm at all nine replicas. This is the mutation `restart_check_ignores_unsynced_copies`. |
| Wait until every witness has dropped the pair | Not built. It needs a new message, and the entry of the repaired replica already answers every witness. |

**Cost.** After each start of a member, `check-restart` waits for one timer run and one small write. It fails while `peer_logs` cannot be written. Only the check at the repaired replica covers its entry.

**Test.** `disk_loss_immediately_after_a_passed_restart_check_raises_no_alarm`. Without the fix, only its case with a power loss fails. Its first version, which started the witness
together with the wiped replica, passed without the fix.

With the fix, none of 3,335 new schedules failed. The old rate predicts only 0.6 false alarms in that many, so the new rate is unmeasured.
