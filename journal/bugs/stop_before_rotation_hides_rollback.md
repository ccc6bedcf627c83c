# A replica that stopped before a peer's renewal hid a later rollback

**Found by** an independent tester (a model).

**Symptom.** A sync of one replica failed, and the third stopped within 3 s, after `check-restart` had passed. The rollback of the first two disks then raised no alarm, and a final round sealed again.
A stop just after an outage had the same effect, if one of the two had restarted with a deposit during it.

**Cause.** The [renewal](failed_sync_hides_rollback.md) of such an incarnation waits for the third holder, so no stream named a tag that the old disk lacks.

**Fix.**

- A stored tag also stands for the 15 tags after it. A process takes one of those after a failed write, so it needs no write and no renewal.
- A process that still needs a renewal announces that before each probe reply, and `check-restart` fails at its peers meanwhile.
- A renewal now waits only for the lower failure groups that announce one. Three renewals took over 10 s in seed 12 of the quick schedules, since each restarted the timers of the others.

**Cost.** One message of wire version 5. After an outage with a restart, `check-restart` passes a few seconds later. A process that cannot store a tag blocks it until it can.
The probability that an old disk has a given tag by chance is 16 times greater: 2^-24 for each recorded start.

**Limit.** The third replica can crash between the end of its outage and the renewal. Copies from between a deposit and the next start then count as snapshots of the last processes,
which only a [witness](../rollback-witnesses.md) reveals.
An earlier renewal would only shorten that interval: until the third disk has recorded something new, the three disks are those of an outage that never ended.

**Tests.** `recovery/stop_before_rotation_hides_rollback`, `scripted::renewal`. The control of [`recovery/crash_after_outage_hides_rollback`](crash_after_outage_hides_rollback.md) waits for `check-restart`, and fails at `d0034f9`.
