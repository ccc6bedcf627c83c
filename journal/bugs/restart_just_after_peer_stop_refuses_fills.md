# A graceful restart just after the stop of a peer left no deposit

- **Found by** an independent tester (a model), as a gap in [deposits](restart_with_replica_down_fills_log.md).
- **Symptom:** with `stop eu-3; restart eu-2` and no pause between them, the region refused rounds until eu-3 returned.
- **Cause:** the need for a deposit was decided once, and a peer that was stopping counted as reachable.
- **Fix:** a stopping process announces that at once, is no witness, and decides again at every timer run until it exits.
- **Tests:** `availability/restart_just_after_peer_stop_refuses_fills`, and `seals_continue_after_a_graceful_restart_that_directly_follows_the_stop_of_a_peer` in the simulator.
