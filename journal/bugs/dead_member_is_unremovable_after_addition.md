# A member that died before an addition cannot be removed

- **Found** by an independent tester (a model).
- **Symptom:** `replica remove` of a dead member fails with "may have the last copy", and names a lost log that was never lost. It does so once a replica
  is added to another failure group too, or if the request goes to the replacement. Only `declare-destroyed` remains in the first case.
- **Cause:** as in [a removal directly after an addition](removal_after_addition_is_refused.md), `observe_members` at the new replica takes its first sight of
  each old member for a possible loss. This needs no timing, and a dead machine cannot be started to clear it.
- **Fix:** that of the removal directly after an addition, in which the request asks the members about the suspected loss.
- **Test:** the script of this name.
