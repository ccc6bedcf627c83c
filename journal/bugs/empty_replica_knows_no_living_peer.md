# An empty replica that knew no living peer could not rejoin (K28)

**Found by** the project itself, as known issue K28.

**Symptom.** After its peers were replaced, a replica with an empty disk and an old `join-catalog.bin` logged `replica N is not a member`, and never served.

**Cause.** It rejected dialers whose IDs it did not know, and had no address at which to request the catalog.

**Fix.** While it has no entry, its rejection of such a dialer names its catalog version. The dialer sends the next page of the catalog on that connection, and nothing else is read from it.
The dialer needs the same genesis, and with TLS the certificate of a replica that the acceptor does not know, so a known removed one cannot forge the catalog.

**Cost.** An empty replica trusts a replica that was added and removed after its `join-catalog.bin` was written. It already trusted one that was removed after that.

**Tests.** `membership/empty_replica_knows_no_living_peer`, `empty_acceptor_requests_the_catalog_only_from_a_certificate_of_an_unknown_replica`.
