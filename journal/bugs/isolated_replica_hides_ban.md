# An isolated replica hid a ban from the sink

**Found by** an independent tester (a model).

**Symptom.** With two shards, 4 of 12 prizes were paid, 10 s or more after the ban.

**Cause.** The sink read the ban without a token for the ban's shard, so a replica that was cut off could answer that it knew of
none.

**Fix.** Before it proposes `pay`, the sink fills a new key in the ban's shard, waits until that is final, and reads the ban with
the resulting token (`sink/ban_barrier.rs`). An update without effect would also exclude an isolated replica, but is acknowledged
during a hold after a restore.

**Cost.** One more seal before each verdict, and a wait of up to 100 ms to share it. Each shard gets up to ten such keys a second
from a sink. A partition now delays the proposal, not only its finality.

**Tests.** `connectors/isolated_replica_hides_ban`.
