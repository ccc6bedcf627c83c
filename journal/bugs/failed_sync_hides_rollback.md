# A failed sync, or a copy from after a deposit, hid the rollback of two disks

**Found by** an independent tester (a model). The case of the [deposit](rollback_after_shutdown_record_seals_round_again.md) was a known issue.

**Symptom.** A round that was final as a, b became final as x, y after two disks were rolled back, with no alarm.

**Cause.** A [rollback](two_old_disks_seal_round_again.md) shows only in a stream that names a process tag which the disk lacks. An incarnation that follows a
failed write has no tag. That of a deposit has one which is in every copy from after the stop.

**Fix.** Such a process stores a new tag, and takes it as its incarnation. That counts as a restart, so it waits until the other holders of its streams, and a majority without
it, have worked for 1 s times the number of its failure group.

**Cost.** One more replacement of its streams, during which forwarded updates can end as `UNKNOWN`.

**Limit.** Until then, such a copy counts as a snapshot of the last process.

**Tests.** `recovery/failed_sync_hides_rollback`, `rollback_to_copies_from_between_a_shutdown_record_and_the_next_start_raises_the_alarm`.
