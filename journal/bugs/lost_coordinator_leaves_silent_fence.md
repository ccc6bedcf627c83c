# A removal whose coordinator was lost left its replica unready without an alarm

**Found by** reading. An independent tester (a model) reported that repeating the command did not help, although the manual said so.

**Symptom.** The replica that ran `replica remove` was lost during the check. The replica that it was removing returned, and stayed unready. The repeated command was refused, for want of the lost one's answer.

**Cause.** The [fences](interrupted_removal_raises_logs_lost.md) stay until every other member has answered. That is necessary: the silent coordinator may have stored the confirmation, and would remove the
replica at its return, together with whatever that had committed since. But nothing told the operator.

**Fix.** After 10 s, a member with such a fence raises the alarm `removal_interrupted`, which names the members to start or to declare destroyed. The manual says the same.

**Cost.** None.

**Test.** `removal_whose_coordinator_is_lost_raises_an_alarm_until_that_is_declared_destroyed`.
