# Nineteen schedules fail (open)

**Found by** the simulator. Seeds from 21,000,000 replay at `8ac5bcd`, and those from 22,000,000 at `ff78565`. No fix has been tried, and none has a script.

| Check | Seeds | Known so far |
|---|---|---|
| `accept_loss_failed` | 22058756, 22060661, 22065173, 22075747 | |
| `move_outcome` | 22016611, 22049339, 22063087, 22068577 | In the first two, a concurrent command retired the source and the move was rejected, which the check does not allow for. |
| `false_loss_alarm` | 21011712, 22049592 | |
| `seals_stalled` | 22037786, 22069526 | |
| `not_converged` | 22018618, 22081244 | |
| `streams_not_replaced` | 21005377, 22072023 | `check-restart` still waited for a peer's renewal, so that wait may be the cause. |
| `schema_change_stalled` | 22001445 | The catalog had advanced by five versions since the heal. |
| `not_ready` | 22044116 | The log was full after two lost disks. |
| `session_not_served` | 22051078 | |
