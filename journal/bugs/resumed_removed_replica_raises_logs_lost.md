# A paused replica that was removed raised a false `logs_lost`

**Found by** an independent tester (a model).

**Symptom.** A replica was paused, removed with `replica remove`, and resumed. The members raised the alarm, since the region had removed another replica earlier.

**Cause.** The [fix of K10](destroyed_replicas_keep_running.md) sent the flag `accepts_updates` from before the pause.

**Fix.** The flag expires one failure timeout after the last answer of another failure group, by a clock that runs during a pause.

**Limit.** A replica that is removed while it still reaches a member can cause the alarm in the same way.

**Tests.** `recovery/resumed_removed_replica_raises_logs_lost`.
