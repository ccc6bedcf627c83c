# With a replica down, two quick graceful restarts of another stopped rounds

- **Found by** an independent tester (a model).
- **Symptom:** the second process got SIGTERM while it caught up. Every replica then refused `FILL`.
- **Cause:** it had used up its predecessor's [deposit](restart_with_replica_down_fills_log.md), and left none, because only a process that has caught up does.
- **Fix:** a stopping process that needs a deposit keeps running until it has caught up and left one.
- **Rejected:** a deposit before the catch-up. It would pass no vote on, so truncation would stop. The process's own requests for frontiers would also use it up.
- **Cost:** such a stop waits at least until 1.5 s after the start. One whose catch-up outlasts `shutdown_timeout_ms` counts as a crash.
- **Tests:** `availability/repeated_graceful_restart_refuses_fills`, `seals_and_truncation_continue_after_a_graceful_stop_during_catch_up`.
