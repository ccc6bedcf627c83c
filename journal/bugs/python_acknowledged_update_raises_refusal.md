# Acknowledged updates raised a refusal in Python

**Found by** an independent tester (a model).

**Symptom.** One session joined a token of another cluster while its first update was in flight. All 100 calls that shared the
request raised `InvalidRequestError`, and all counted.

**Cause.** Joining the reply's token raised the mismatch after the results were recorded, and the coalescer gave that exception to
every call.

**Fix.** `join_session` rejects such a token once the client knows its cluster. A mismatch never raises after a request is sent,
and the coalescer reports the outcome of each finished update before any exception.

**Cost.** None.

**Tests.** `clients/python_acknowledged_update_raises_refusal` and clients/python/tests/test_update_order.py.
