# Pipelined pages overloaded

**Found by** an independent tester (a model).

**Symptom.** Pipelined `FINAL` commands got `OVERLOADED` from an idle replica, although each succeeded alone.

**Cause.** `Pipeline::push_query` puts up to 64 such queries into one request, whose replies share the limit of 16 MiB in
`check_reply_size`. The excess was not sent again.

**Fix.** A group keeps the results before its first `OVERLOADED`, and submits all later queries again, so that they stay in order.
It does so only once the kept results are written and the output has room. A query that is overloaded as the first of its request
keeps the error.

**Cost.** The queries after the first that did not fit are evaluated twice.

**Tests.** `ordering/pipelined_pages_overloaded`, and `resp/tests/shared_limits.rs`.
