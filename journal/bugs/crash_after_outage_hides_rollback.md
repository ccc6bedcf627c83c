# A `Close` whose batches a rollback had lost stalled its region without an alarm

**Found by** a script that was written for [a second final value](stop_before_rotation_hides_rollback.md). It showed none in five runs.

**Symptom.** After two disks were rolled back, every replica refused sealable updates as `not_admitted`. Neither `accept-loss` nor a restart helped.

**Cause.** The third replica had logged the `Close` of a stream during its short return, and had the batches only in memory. It answered every
ballot with that `Close`, which no replica could apply. A shorter one could have superseded it, but was proposed only if two holders showed
new log IDs. An old disk keeps its ID, so this held for every rollback, also one that the process tags had revealed.

**Fix.** A holder with an unapplied `Close` asks the [witnesses](../rollback-witnesses.md) every second. If all holders answer, and no member has
every batch, it proposes to supersede the `Close`. If no holder has the last batch either, it raises `logs_lost` at once, since that ballot needs every member.

**Rejected.** A lossy `Close` after any lasting refusal. A timeout cannot tell a loss from overload, and the alarm stops all payouts.

**Tests.** `recovery/crash_after_outage_hides_rollback`, `close_whose_batches_a_rollback_has_lost_is_superseded`.
