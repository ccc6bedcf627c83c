# A standby repeated the calls of a leader with a slow webhook

**Found by** the project, as the limit of [an earlier fix](standby_repeats_calls_during_backlog.md).

**Symptom.** Without any fault, a webhook that took 14 s got two calls for one event.

**Cause.** An event was overdue after 10 s, although it can wait for one call, and then needs its own.

**Fix.** The lowest bit of a heartbeat says that the leader has recently had a call of over 2.5 s. While it is set, a standby waits two call
timeouts longer. The heartbeats of release 0.4.0 alternate in that bit, and so extend no wait for long.

**Rejected.** Always waiting that long would delay each prize by 30 s during a one-way cut.

**Cost.** If such a cut and slow calls coincide, a prize is that late. With far more busy feeds than concurrent calls, a standby can still repeat one.

**Test.** `connectors/standby_repeats_slow_calls`.
