# The timeouts of one Python session moved the others across a cut

**Found by** a tester (a model), in the fix of [`python_failover_splits_other_sessions`](python_failover_splits_other_sessions.md).

**Symptom.** With a request timeout of 3 s, three late updates of one session made another write across a cut. Its queries then got `LAGGING`.

**Cause.** The router took a request's own deadline for a lost connection, which counts against the region for all sessions.

**Fix.** A timeout counts like a refusal, unless the replica has also left a `PING` unanswered. With a short request timeout, the `PING` is sent after
half of it, so a frozen region is still left.

**Cost.** More `PING`s during waits, if `request_timeout_seconds` is below `silence_timeout_seconds`.

**Test.** `clients/python_request_timeout_splits_other_sessions`.
