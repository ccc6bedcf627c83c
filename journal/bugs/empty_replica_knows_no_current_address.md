# An empty replica cannot rejoin if all its peers have changed their addresses (open)

**Found by** an independent tester (a model).

**Symptom.** After `set-address` of every peer, a replica with an empty disk and an old `join-catalog.bin` does not serve. The current file repairs that.

**Cause.** The handshake [requests the catalog](empty_replica_knows_no_living_peer.md) only from an unknown dialer. A known one is asked at its old address.

**Fix.** None has been built. The handshake could also ask a known dialer while the connection to it is down.

**Tests.** `hang/empty_replica_knows_no_current_address`, which is expected to fail.
