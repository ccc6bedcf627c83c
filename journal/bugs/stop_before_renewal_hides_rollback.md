# A replica that stops just after a peer's failed sync hides a later rollback (open)

**Found by** an independent tester (a model).

**Symptom.** A sync of one replica fails, and the third stops within 3 s, after `check-restart` has passed. The rollback of the first two disks then raises no alarm, and a final round seals again.

**Cause.** The [renewal](failed_sync_hides_rollback.md) of the untagged incarnation waits for the third holder, so no stream names a tag that the old disk lacks.

**Fix.** None has been built. `check-restart` could fail until the renewal, but a learner that has never written its log does not renew, and would block it for good.

**Tests.** `double/stop_before_renewal_hides_rollback`, which is expected to fail.
