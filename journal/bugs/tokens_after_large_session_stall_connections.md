# Tokens after a large session stalled other connections

**Found by** an independent tester (a model).

**Symptom.** Clients without any right delayed the queries of others by over 5 s.

**Cause.** Once the tokens of a group had reached their size limit, each further `AFTER` was joined into the last one, which sorted 32,768
positions on the network thread.

**Fix.** A group with full tokens is submitted, and its tokens count against the connection. No token of a pipeline is joined, so none can exceed
the limit of a forward.

**Tests.** `limits/tokens_after_large_session_stall_connections`, and `update_behind_the_size_limit_of_tokens_keeps_its_own_token_in_another_request`.
