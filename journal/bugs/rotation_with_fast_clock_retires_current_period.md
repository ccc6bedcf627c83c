# `schema rotate` with a fast clock deleted the current period

- **Found by** the project itself, by reading.
- **Symptom:** with a clock that was a few days ahead, the command retired today's keyspace.
- **Cause:** it trusted one wall clock. The first fix only refused a jump that left a gap among the periods, and each run fills the next period.
- **Fix:** the status has `cluster_time_ms`, and a retirement needs both clocks. The cluster's clock starts at a median of wall clocks, and then follows monotonic clocks.
- **Tests:** `schema/rotation_with_fast_clock_retires_current_period`.
