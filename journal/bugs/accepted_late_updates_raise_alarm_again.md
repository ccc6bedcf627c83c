# Accepted late updates of a destroyed region raised the alarm again

**Found by** an independent tester (a model), as a regression of the report that a destroyed replica makes of its last updates.

**Symptom.** A destroyed region acknowledged updates after `accept-loss`, and the operator accepted their loss too. The start of another of
its replicas raised `logs_lost` for the same updates, and stopped the seals.

**Cause.** A report was compared only with the acceptance of the removal, whose catalog key keeps its first timestamp.

**Fix.** It is also compared with the acceptance of each loss record for the late updates of that region. The acceptance of any other loss
covers none of them, and an update after the last acceptance still counts.

**Tests.** `recovery/accepted_late_updates_raise_alarm_again`, which fails in about nine of ten runs.
