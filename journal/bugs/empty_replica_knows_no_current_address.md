# An empty replica could not rejoin if all its peers had changed their addresses

**Found by** an independent tester (a model).

**Symptom.** After `set-address` of every peer, a replica with an empty disk and an old `join-catalog.bin` did not serve.

**Cause.** The handshake [requested the catalog](empty_replica_knows_no_living_peer.md) only from an unknown dialer. A known one was asked at its old address.

**Fix.** Every 3 s, an empty replica checks whether it can dial the source of each control connection. If not, it closes that connection, and requests the catalog in the next handshake.
It does not ask at the first handshake: a dialer without a newer catalog waits 3 s, which would delay every new cluster.

**Cost.** While a link to a peer fails in one direction, an empty replica receives that peer's control messages only half of the time.

**Tests.** `membership/empty_replica_knows_no_current_address`, `empty_acceptor_requests_the_catalog_once_from_a_member_that_it_cannot_dial`.
