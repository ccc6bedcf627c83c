# What the failing schedules turned out to be

Seeds below 32,000,000 replay at release 0.3.0, except those from 20,000,000, which need `d0034f9`. The merely slow ones have [their own list](slow_repairs_in_schedules.md).

## Open

| Seeds | Commit | Cause |
|---|---|---|
| 42017027, 42019712 | `3ce29cb` | A false `logs_lost` after successive disk losses. They were traced only as far as the alarm, so the [fix of three similar ones](lost_learners_raise_no_alarm.md) may not cover them. None occurred in 30,000 schedules after that fix, against 5 in 27,696 before it. |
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
| 50018274, at `a359362` | [An inexact merge kept the sessions of both sides](merge_drops_unlogged_increments.md) |
| 40160519 | [A lost forward was acknowledged](lost_forward_is_acknowledged.md) |
| 21011712, 22049592 | A false `logs_lost` after rollbacks that were repaired one by one |
| 42002216, 42013407, 42025081, at `506fb6d` | [`check-restart` passed before the repair was recorded](lost_learners_raise_no_alarm.md) |

## Errors of the simulator

| Seeds | Check | Error |
|---|---|---|
| 22016611, 22049339, 22063087, 22068577 | `move_outcome` | A retirement that the operator was still repeating won, and the move was rightly rejected. |
| 22037786 | `seals_stalled` | The finisher of a destroyed home region can get no claim. The check stopped excusing it once the loss was accepted. |
| 11575 | `false_loss_alarm` | The alarm was true. Three forced ballots competed, the first `Close` came 5.3 s after the heal, and the operator had stopped watching. |
| 50018249 at `a359362`, 44004500 | `final_read_failed` | Two failure groups were replaced, and the third was lost before the new members had votes. In the first seed, the last catalog change preceded the failed read by 1.4 s. The four new members rightly reported a minority. `check-restart` and the simulator now wait for their votes. The second seed has the same steps, and no longer replays. |
| 41015218 | `final_read_failed` | A failure group was lost before the votes of two destroyed ones had moved, which `check-restart` forbids. |
| Ten from 42000231 on, at `3ce29cb` | `answers_persist` | The final reads did not wait for a requested keyspace seal. |
