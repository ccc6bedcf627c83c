# `schema cancel-move` succeeded, and the move happened anyway

- **Found by** an independent tester (a model).
- **Symptom:** while `BeginMove` was proposed and not final, the command printed "No changes." After the heal the source was retired.
- **Cause:** it looked only at the local catalog.
- **Fix:** without a known move, it succeeds only once the replica knows that its schema is the newest, and replies `UNKNOWN` otherwise.
- **Tests:** `schema/cancel_move_is_ignored`, and `cancellation_of_a_move_does_not_succeed_at_a_replica_that_lacks_its_start` in the simulator.
