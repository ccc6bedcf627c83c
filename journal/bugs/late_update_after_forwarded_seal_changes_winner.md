# A late update whose key was closed only at its receiver changed the winner of a race

**Found by** the project, as the limit of [an earlier fix](forwarded_late_update_changes_winner.md).

**Symptom.** In a cut-off region, a connection to a learner sent a `SEAL` and a late event together. Its next finisher was held for 3.5 s, and one that another connection sent 2 s
later won.

**Cause.** The learner did not know that the key was closed, so it forwarded the event as a possible finisher. The origin replied only after its wait for finality.

**Fix.** A sub-request for which later finishers or a confirmation wait is forwarded as `RequestKind::WithoutFinalityWait`. Its receiver replies `NOT_FINAL` to a late update at once.
The sender then forwards that update again, in a sub-request that holds nobody, so the client gets the same reply as before.

**Cost.** While a race is undecided, such a late update takes one more forward. It needs wire version 7. A forwarded `RULE` in the same request as a race's updates still holds later
finishers while it waits, because it is logged before its wait, and a refusal of its repetition would be false.

**Test.** `races/late_update_after_forwarded_seal_changes_winner`.
