# The timeouts of one Python session move the others across a cut

**Found by** a tester (a model), in the fix of [`python_failover_splits_other_sessions`](python_failover_splits_other_sessions.md). It is open, and no fix was attempted.

**Cause.** The router takes a request's own deadline for a lost connection, and demotes the endpoint.

**Test.** `python_request_timeout_splits_other_sessions`, which is expected to fail.
