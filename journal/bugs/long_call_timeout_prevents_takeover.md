# With a long call timeout, a standby never took over from a slow leader

**Found by** a review of the code (a model). It was not run on real processes.

**Symptom.** With a webhook `timeout_ms` of 55,000 or more and a leader that reports slow calls, a standby delivers only one page for each overdue timeout.

**Cause.** The overdue timeout is then at least 120 s. `TakeoverTimer` began a new series after 120 s without a success, so no series had a second one.

**Fix.** A series continues for at least twice the overdue timeout.

**Cost.** With such a timeout, two outages of the destination that are further apart can start a takeover.

**Test.** `series_of_successes_continues_if_the_overdue_timeout_exceeds_the_retention`.
