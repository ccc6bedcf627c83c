# After the survivors had restarted, an old disk and an empty one raised no alarm

**Found by** an independent tester (a model).

**Symptom.** A cut-off pair acknowledged an update and died. The other members restarted in turn. One of the pair returned with an old disk and one empty, and `schema seal` made a value final without that update.

**Cause.** `peer_logs` had the exposed pairs, but not their last processes, by which a rollback is [detected](rolled_back_pair_raises_no_alarm.md).

**Fix.** The file has the last process of every peer. A first fix stored only those of exposed pairs, and missed a restart while just one of the pair was cut off.

**Cost.** About 10 bytes in that file for each peer, and one write of it at each restart of a peer.

**Tests.** `recovery/rolling_restart_hides_rolled_back_pair`, `recovery/early_restart_hides_rolled_back_pair`.
