# A late update whose key was closed only at its receiver changed the winner of a race

**Found by** the project, as the limit of [an earlier fix](forwarded_late_update_changes_winner.md).

**Symptom.** In a cut-off region, a connection to a learner sent a `SEAL` and a late event together. Its next finisher was held for 3.5 s, and one that another connection sent 2 s
later won.

**Cause.** The learner did not know that the key was closed, so it forwarded the event as a possible finisher. The origin replied only after its wait for finality.

**Fix.** A sub-request for which later finishers or a confirmation wait is forwarded as `RequestKind::WithoutFinalityWait`. Its receiver replies `NOT_FINAL` to a late update at once.
The sender then forwards that update again, in a sub-request that holds nobody, so the client gets the same reply as before.

A forwarded `RULE` held later finishers in the same way, because its key is final, and so did not count as closed. It is logged before its wait, and must not be sent twice, so the
sender forwards it with the late updates from the start.

**Cost.** While a race is undecided, such a late update takes one more forward. It needs wire version 7.

**Tests.** `races/late_update_after_forwarded_seal_changes_winner`, `races/forwarded_ruling_changes_winner`.
