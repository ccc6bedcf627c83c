# Python coalesced call exceeds timeout (open)

**Found by** an independent tester (a model).

**Symptom.** Single calls of `AsyncClient` take a multiple of `request_timeout_seconds`, because their chunks run one after
another.

**Cause.** `UpdateCoalescer` passes the calls of one iteration to `run_updates` (clients/python/src/latchdb/_core/update_flow.py),
which sends chunks of 8,192 in sequence, each with a new timeout.

**Fix.** None has been tried.

**Tests.** `promise/python_coalesced_call_exceeds_timeout`, which is expected to fail.
