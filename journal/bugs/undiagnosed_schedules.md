# What the failing schedules turned out to be

Seeds below 32,000,000 replay at release 0.3.0, except those from 20,000,000, which need `d0034f9`. The merely slow ones have [their own list](slow_repairs_in_schedules.md).

## Open

| Seeds | Commit | Cause |
|---|---|---|
| 50018274 | `a359362` | `monotonic_reads`. A region was destroyed, and a session then read a counter as 754. Every survivor lost power 1.3 s after the destruction, with caches of 326 bytes. After the recovery, the session read 735. The final table covers every position of that region in the session's token, so nothing refused it. The survivors surveyed the region as they do for a merge, so the probable cause is [the merge that takes the greater sum](merge_drops_unlogged_increments.md). Untried: let an inexact merge mark its streams as stale. |
| 50018249 | `a359362` | `final_read_failed`, with the same reply as 44004500 below. It was not traced. |
| 42017027, 42019712 | `3ce29cb` | A false `logs_lost` after successive disk losses. They were traced only as far as the alarm, so the [fix of three similar ones](lost_learners_raise_no_alarm.md) may not cover them. None occurred in 30,000 schedules after that fix, against 5 in 27,696 before it. |
| 44004500 | | `final_read_failed`. Two of five replicas were declared destroyed, and two were added 2.4 s later. After another 1.6 s, the failure group of n0 and n3 was lost. The other three reported a minority, and answered `LAGGING` for events. The catalog versions suggest the cause, but the trace prints no voters: a change to the voters n0, n2 and n3 began before the addition, and the next one had not begun. `is_awaiting_voter_change`, for which the simulator waits, covers only removed voters. Untried: let the simulator and `check-restart` also wait for the votes of added members. |
| 40096241 | | [A second `Close` after three lost disks](second_close_after_three_disk_losses.md) |

## Bugs of the product

| Seeds | Cause |
|---|---|
| 22058756, 22060661 | [No merge after an addition](merge_never_starts_after_addition.md) |
| 22065173 | [A survey of a nonexistent region](merge_surveys_nonexistent_region.md) |
| 22075747 | [A lost holder with incarnation 0](unknown_holder_hides_lost_close.md) |
| 22044116 | [Truncation waited for a lost position](truncation_waits_for_lost_position.md) |
| 22051078 | [An unknown stream of a removed region](removed_region_leaves_unknown_stream.md) |
| 20006941 | [A former contact stayed unreachable](former_contact_stays_unreachable.md) |
| 40160519 | [A lost forward was acknowledged](lost_forward_is_acknowledged.md) |
| 21011712, 22049592 | A false `logs_lost` after rollbacks that were repaired one by one |
| 42002216, 42013407, 42025081, at `506fb6d` | [`check-restart` passed before the repair was recorded](lost_learners_raise_no_alarm.md) |

## Errors of the simulator

| Seeds | Check | Error |
|---|---|---|
| 22016611, 22049339, 22063087, 22068577 | `move_outcome` | A retirement that the operator was still repeating won, and the move was rightly rejected. |
| 22037786 | `seals_stalled` | The finisher of a destroyed home region can get no claim. The check stopped excusing it once the loss was accepted. |
| 11575 | `false_loss_alarm` | The alarm was true. Three forced ballots competed, the first `Close` came 5.3 s after the heal, and the operator had stopped watching. |
| 41015218 | `final_read_failed` | A failure group was lost before the votes of two destroyed ones had moved, which `check-restart` forbids. |
| Ten from 42000231 on, at `3ce29cb` | `answers_persist` | The final reads did not wait for a requested keyspace seal. |
