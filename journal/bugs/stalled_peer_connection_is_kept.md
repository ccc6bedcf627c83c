# Stalled peer connections outlasted a heal behind a TCP proxy

**Found by** an independent tester (a model).

**Symptom.** A replica was still cut off 400 s after a partition of 3 s. A stall of only the repair or broadcast connection was a lead of the same tester.

**Cause.** Only `TCP_USER_TIMEOUT` ended a connection, and the proxy's kernel acknowledged the data.

**Fix.** On every lane, the acceptor acknowledges within 0.5 s that it has read bytes, or that it waits for its engine. The dialer redials after 3 s
without that. It asks for acknowledgements in a reserved byte of the preamble, which release 0.2.0 ignores.

**Cost.** Up to two bytes a second on each busy connection. The messages to a replica that is paused for over 3 s are dropped and repaired, where
the kernel used to buffer some. A graceful stop waits up to 0.5 s for its peers to close. A connection to or from release 0.2.0 keeps the bug.

**Tests.** `availability/stalled_peer_connection_is_kept`, `redials_when_a_proxy_reads_the_bytes_of_any_lane_and_delivers_none` and
`keeps_a_connection_that_is_idle_or_waits_for_the_engine_or_leads_to_the_previous_release`.
