# Three failing schedules (open)

**Found by** the simulator, in 9,724 schedules at commit e46e094. None is diagnosed, and none has a script or an attempted fix.

| Seed | Check | Symptom |
|---|---|---|
| 9302215 | `acknowledged_updates_persist` | Two failure groups are destroyed, twice. A counter ends at 5,206, where the acknowledgements that the simulator takes to have survived need 5,252. |
| 9301403 | `false_loss_alarm` | A removal raises `logs_lost`, perhaps as in [missed_removal_raises_logs_lost](missed_removal_raises_logs_lost.md). |
| 9301618 | `removal_stalled` | After the replacement of a failure group, one replica still has a removed one as a member. |

The earlier failure of seed 604041 at 22bd2ca is [fixed](concurrent_states_never_converge.md).
