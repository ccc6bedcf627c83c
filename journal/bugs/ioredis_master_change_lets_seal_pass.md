# With ioredis, a `SEAL` passed an update when the master changed

**Found** as the limit of [an earlier fix](ioredis_slot_refresh_lets_seal_pass.md).

**Symptom.** A `TALLY` was in flight to a frozen master. The later `SEAL` went to the new master, and the key became final with 0.

**Cause.** The order of two commands exists only within a connection. The new master never sees the first command, so no replica can restore that order.

**Fix.** `sendKeyedCommand`, the function of docs/shards.md, holds a `SEAL` or a `FILL` until the earlier commands of its key have succeeded, and holds
later commands until it has succeeded itself. The other updates commute, and are still pipelined.

**Cost.** Each `SEAL` or `FILL` behind another command of its key takes a round trip of its own. Applications must copy the function again.

**Limit.** Commands of different keys, such as two finishers of a race, can still change their order with the master. So can a query and an update that
does not close its key.

**Tests.** `shards/ioredis_master_change_lets_seal_pass`. `ioredis_slot_refresh_lets_seal_pass` now has a copy of the earlier function, so that it still
fails if replicas name different masters.

The first form of the script froze the master, which sometimes refused the `TALLY` with `no_mirror` when it resumed. The script now delays the `TALLY` in the
client's socket, and changes the master by starting the first replica.
