# The stall before `accept-loss` was not explained

**Found by** an independent tester (a model).

**Symptom.** While `logs_lost` stopped every seal, `explain` printed an empty table, and `latchdb_seal_lag_seconds` was 0.

**Cause.** `list_seal_blockers` listed only open streams, and `is_held` covered only a restore.

**Fix.** Both include the closed streams with an unaccepted loss, so `LatchdbSealsStalled` fires. The hold of a restore has no such stream, and still only its alarm.

**Cost.** None.

**Tests.** `recovery/lost_logs_stall_is_unexplained`.
