# Pipelined fills with different tokens each took a commit

**Found by** an independent tester (a model).

**Symptom.** One connection sent the 64 results of a round to its home region, each with its own `AFTER` token. That took 10 s at
a round trip of 150 ms, and delayed every later command.

**Cause.** A `FILL` waits for a request in flight that has its key, and a request collected only commands with equal tokens.

**Fix.** An update needs no token to execute. Any updates share a request, and each reply joins the token of its own command.

**Cost.** None.

**Tests.** `ordering/pipelined_fills_commit_one_by_one` and
`updates_with_different_tokens_share_a_request_and_get_their_own_tokens`.
