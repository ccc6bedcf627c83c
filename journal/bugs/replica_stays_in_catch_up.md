# A replica stayed in catch-up (K53)

**Found by** the project's own tests.

**Symptom.** It was seen once, and no log was kept.

**Cause.** Unknown for that one case. Three causes of the same symptom repeat on release 0.2.0: a stalled repair connection while probes work
([stalled_peer_connection_is_kept](stalled_peer_connection_is_kept.md)), [a slow installation](paced_delta_is_released_by_source.md) and
[a scan without output](superseded_cold_file_restarts_delta.md).

**Fix.** Those three are fixed. No other cause showed in the restarts that were tried for [K22](restarted_replica_keeps_log.md), nor in the
500 schedules of the simulator's tests, which check readiness after every heal.

**Cost.** That of those fixes.

**Tests.** `check_catch_up` in `availability/stalled_peer_connection_is_kept`: ready after 3.2 s, where release 0.2.0 was not after 25 s.
