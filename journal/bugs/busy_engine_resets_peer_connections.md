# Backpressure reset peer connections

- **Found by** an independent tester (a model).
- **Symptom:** peers dropped their connections and queued messages to a replica whose engine was busy.
- **Cause:** `TCP_USER_TIMEOUT` of 2 s also expires while the receive window is closed.
- **Fix:** the dialer clears that option at the peer's first [acknowledgement](stalled_peer_connection_is_kept.md). Those continue during backpressure.
- **Cost:** a silent partition ends a connection after 3 s instead of 2 s.
- **Tests:** `availability/busy_engine_resets_peer_connections`.
