# `schema rotate` with a fast clock deleted the current period

- **Found by** the project itself, by reading.
- **Symptom:** with a clock that was a few days ahead, the command retired today's keyspace.
- **Cause:** it trusted one wall clock. The first fix only refused a jump that left a gap among the periods, and each run fills the next period.
- **A wrong fix:** also asking the hybrid clock. That is the maximum over all replicas, so a test that made both clocks of one machine jump still lost the keyspace.
- **Fix:** a retirement needs the `wall_time_ms` of two replicas in different failure groups. Polling the members would save the option `--witness-address`, at the cost of a new peer message.
- **Tests:** `schema/rotation_with_fast_clock_retires_current_period`, `schema/rotation_after_clock_jump_retires_current_period`.
