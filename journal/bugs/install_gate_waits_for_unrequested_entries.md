# A state delta waits 5 s for entries that nobody requests

**Found by** the simulator: seed 95004905 at `75e620e8` took 10.2 s to recover, where the limit is 10.

**Cause.** A secondary source can be ahead of the source, so its keys need entries beyond the adopted positions. `InstallGate` waited for them,
but only gossip and broadcasts started a fetch. Gossip omits a retired stream, so the gate waited for its whole `FETCH_TIMEOUT`.

**Fix.** The gate reports its missing positions to the repairer, which fetches them. It stops waiting as soon as the peers report that their caches lack one.
The seed then took 5.6 s.

**Cost.** At most one fetch for each stream and change of the missing positions. It was not measured.

**Test.** `receiver_fetches_the_entries_of_a_secondary_source_that_no_gossip_reveals` took 8.4 to 8.9 s without the fix, and 1.5 to 2.3 s with it.
The early end after an eviction has no test of its own.
