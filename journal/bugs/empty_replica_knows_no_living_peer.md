# An empty replica that knows no living peer cannot rejoin (K28, open)

**Found by** the project itself, as known issue K28.

**Symptom.** After its peers were replaced, a replica with an empty disk and an old `join-catalog.bin` logs `replica N is not a member`, and never serves. The current file repairs that.

**Cause.** It rejects dialers whose IDs it does not know, and has no address at which to request the catalog.

**Fix.** None has been built. An empty replica could ask an unknown dialer for the catalog in its verdict. It could not check that dialer's name, so it would have to refuse every
certificate of a known member, or a removed replica could forge the catalog.

**Tests.** `hang/empty_replica_knows_no_living_peer`, which is expected to fail.
