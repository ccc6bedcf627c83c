# `replica replace` is not repeatable

**Found by** an independent tester (a model).

**Symptom.** Once its removal had begun, a repetition failed with "no member is named", although its own error had said to repeat
it.

**Cause.** The command required the old replica to be a member.

**Fix.** It then finishes the removal, which rejects an unknown name, and repeats its other steps.

**Tests.** The test of a replacement in `faults::membership` repeats the command.
