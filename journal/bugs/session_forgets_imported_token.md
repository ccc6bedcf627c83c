# A connection dropped its imported token too early

**Found by** an independent tester (a model).

**Symptom.** After `SESSION token` and one query, a second query read 0 for a tally that the session had read as 7.

**Cause.** `Session::record_response` dropped the token after any answered query. A replica answers yes, or a query of another
keyspace, before it has joined the token's queued bulk sections.

**Fix.** The token is dropped only when the response's token has an issuer, which says that the state of this process covers it.

**Cost.** While a replica has a backlog, such a connection sends its token with each query.

**Tests.** `sessions/session_forgets_imported_token` and `keeps_an_imported_token_while_responses_have_no_issuer`.
