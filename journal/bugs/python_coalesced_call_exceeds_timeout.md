# Python coalesced call exceeds timeout

**Found by** an independent tester (a model).

**Symptom.** Single calls of `AsyncClient` took a multiple of `request_timeout_seconds`.

**Cause.** `UpdateCoalescer` passed the calls of one iteration to `run_updates`, which sends chunks of 8,192 in sequence, each
with a new timeout.

**Fix.** The coalescer runs each chunk as a task of its own. All updates of a key that has a `Seal`, a `Fill` or a `FeedAck` among
them stay in one task, in order.

**Cost.** A burst of calls that the cluster cannot take within the timeout now fails in part, where it used to wait.
A tester saw that once, with 8,000 concurrent fills of 60 kB on an overloaded machine. A batch that keeps a key together can still
take two timeouts.

**Tests.** `clients/python_coalesced_call_exceeds_timeout`, and
`test_concurrent_calls_keep_the_updates_of_a_sealed_key_in_one_batch`.
