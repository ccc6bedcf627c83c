# Minor damage at the correct replica let the corrupt one serve again

- **Found by** an independent tester (a model), by reading. No release had it.
- **Symptom:** two replicas were suspended in a tie of digests. The correct one restarted with a corrupt `identity` file, and the other then served its wrong final value.
- **Cause:** `forget_replaced_peers` took every new log ID for an emptied disk. Any damage gives a new ID, even if the state is intact.
- **Fix:** the lowest bit of a new log ID says whether the data directory was empty. Only such an ID ends a dispute without a vote.
  Waiting until the peer serves would deadlock, because an emptied replica may need the batches of the suspended one.
- **Cost:** a log ID has 23 random bits instead of 24. A peer that runs 0.2.0 sets the bit at random: its damage can still end a dispute, and emptying it may need a repetition.
- **Test:** the third check of `disks/divergent_replica_is_repaired`.
