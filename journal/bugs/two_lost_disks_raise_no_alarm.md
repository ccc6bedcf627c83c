# Two lost disks raised no alarm if no survivor knew their streams (K8)

**Found by** the project itself, as known issue K8. An independent tester (a model) wrote its script.

**Symptom.** A cut-off pair acknowledged 100 wins, and returned with empty disks. After `schema seal`, all six replicas replied `NEVER`.

**Cause.** Only the streams that a surviving disk names were judged. The others saw both log IDs change, but used that only for `replica remove`.

**Fix.** A replica notes each two peers of different failure groups that are unreachable at once, until one of them reports two copies. If both
return with new logs instead, it builds a *substitute*: an empty stream
that names both lost logs. The two replicas close it like any other. The `Close` is marked unless one has [copied](second_disk_lost_before_copy.md) the
other's old log, so the alarm, `accept-loss`, seals of keyspaces and backups need no new rule.

The substitute is not counted, and holds no key back. An unknown stream was not admitted, and had no sealable update.

A replica with a new log joins no barrier in its first 1.5 s, so that a waiting `schema seal` does not finish before its peers notice. That is only a timeout, so a barrier now also
[waits for every noted pair](rolling_restart_hides_rolled_back_pair.md).

**Failed attempts.** Pairing every two log IDs that changed before a repair was confirmed, and then only those that a replica had known at the same time. A witness that
restarts often misses changes, and paired logs that had never run together. The simulator now checks for such a `false_loss_alarm`.

**Cost.** The alarm also comes if the pair wrote nothing, which no survivor can know. It needs wire version 5.

A witness that was down or isolated [noted no pair at first](lost_learners_raise_no_alarm.md).

**Tests.** `recovery/two_lost_disks_raise_no_alarm`, `recovery/waiting_seal_precedes_loss_alarm`, `two_lost_disks_raise_the_alarm_although_no_survivor_knows_their_stream`.
