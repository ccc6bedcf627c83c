# The proxy of `latchdb cluster` delivered what a dead sender had sent (K62)

**Found by** an independent tester (a model).

**Symptom.** Tests passed because a heal delivered the last batches of destroyed replicas, and resumed every old connection.

**Cause.** The proxy kept the bytes of a blocked connection. On a real network, only a retransmission by their sender delivers them.

**Fix.** At the heal, the proxy discards those bytes and closes the connection if its sender has closed it, or if the window is full, behind which it
cannot see that. A running sender closes a blocked connection after 3 s, so only shorter partitions resume connections.

**Cost.** A short partition also ends a connection with 8 MiB in flight.

**Tests.** `withholds_the_end_of_a_connection_until_the_heal_and_discards_its_bytes` and
`opens_no_connection_for_a_dialer_that_has_ended_during_the_partition`. They replace a test that required the delivery.
