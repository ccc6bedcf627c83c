# Two old disks raised no alarm if no survivor knew their stream

**Found by** an independent tester (a model).

**Symptom.** A cut-off pair acknowledged 100 wins, and returned with two old disks, or with an old and an empty one. `schema seal` turned the yes into `NEVER`.

**Cause.** A [rollback](two_old_disks_seal_round_again.md) was noticed only when a stream was closed, and a [pair](two_lost_disks_raise_no_alarm.md) only by its log IDs.

**Fix.** If a peer of an unresolved pair returns as another process, the witness asks whether its disk has the previous one. If not, its log counts as lost, and the peer
drops its old records of copied logs. A first attempt kept those, which vouched for an emptied partner.

**Cost.** Two messages of wire version 5.

The witness [stores](rolling_restart_hides_rolled_back_pair.md) the previous process.

**Tests.** `recovery/rolled_back_pair_raises_no_alarm`.
