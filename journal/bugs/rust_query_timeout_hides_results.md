# A timeout hides the results of a Rust query request

**Found by** an independent tester (a model).

**Symptom.** If one query of a request got `LAGGING` from every replica, the Rust client ended with `UNKNOWN`, and dropped the
other answers.

**Cause.** `run_queries` kept an earlier `LAGGING` only if the whole request had failed with it.

**Fix.** It keeps the last results with a `LAGGING` item too, and returns them if the deadline cuts an attempt short.

**Tests.** `query_that_times_out_keeps_its_own_earlier_lagging`. The tester's script compiles a program, and is not in the suite.
