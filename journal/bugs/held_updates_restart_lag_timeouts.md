# Updates between pipelined queries made their lag timeouts add up

**Found by** an independent tester (a model), in 0.4.0.

**Symptom.** Eight pairs of an update and a query of an undecided keyspace took 2 s each.

**Cause.** Each update divided the queries into another request. The time that a query had spent in its connection shortened only its wait for a
token, and not that for an unknown name.

**Fix.** It shortens both. The timeout of an update also counts from its read now, and not from the time at which it was held. The waits for a cold
key and for a queued section keep their length, since each makes progress.

**Tests.** `ordering/held_updates_restart_lag_timeouts`.
