# An oversized token failed the other sessions of a Python client

**Found by** an independent tester (a model), in 0.4.0.

**Symptom.** One session imported a token with 32,769 streams. The updates of all sessions that shared its request ended as unknown.

**Cause.** The library did not check the number of streams, and a replica closes the connection for an invalid token in a `BATCH`.

**Fix.** Such a token is rejected when it is parsed. Valid tokens can also exceed the limit once they are joined, so a request takes the smallest that
fit, and leaves the other sessions for its next attempt. A session whose own token has outgrown the limit gets `ERR` for its updates.

**Tests.** `clients/python_oversized_token_fails_other_sessions`, `test_request_omits_the_sessions_whose_tokens_would_exceed_the_stream_limit`.
