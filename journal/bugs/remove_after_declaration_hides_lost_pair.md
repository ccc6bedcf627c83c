# `replica remove` of a destroyed replica hid the loss of a pair

**Found by** an independent tester (a model).

**Symptom.** A cut-off pair acknowledged an update, and lost both disks. One was declared destroyed, and was then also removed as the other returned empty. No alarm followed, and `schema seal` made a value final without that update.

**Cause.** The removal of a replica that is no member starts at its second check, which then confirmed that no update had been lost. Only the first check looks for an earlier lost disk.

**Fix.** A removal ends the pairs of its replica only if it has passed both checks in one process. A first attempt sent no `ConfirmRemoval` otherwise, which blocked the next removal.

**Cost.** A removal that is interrupted, and repeated at another process, stays unconfirmed. A member that missed it can then raise a [false alarm](missed_removal_raises_logs_lost.md) after one lost disk.

**Tests.** `recovery/remove_after_declaration_hides_lost_pair`.
