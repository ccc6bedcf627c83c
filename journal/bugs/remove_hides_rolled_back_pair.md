# `replica remove` discarded the last copy after the other disk was rolled back

**Found by** an independent tester (a model).

**Symptom.** A cut-off pair acknowledged an update. One returned with a disk from an earlier process, and `replica remove` of the other succeeded. No alarm followed, and `schema seal` made a value final without that update.

**Cause.** Only a changed log ID was recorded as a loss that blocks the removal of a possible partner. A rollback keeps the ID.

**Fix.** A reported rollback is recorded too.

**Cost.** After a rollback, `replica remove` of another failure group's member waits until that member has reported two copies.

**Tests.** `recovery/remove_hides_rolled_back_pair`.
