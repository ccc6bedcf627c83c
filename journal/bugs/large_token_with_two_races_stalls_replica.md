# A large token and two races stalled a replica

**Found by** an independent tester (a model).

**Symptom.** One `BATCH` of 10,000 updates with a token of 32,768 streams stopped the engine for over 13 s.

**Cause.** The wait for tokens and the validation each cached one pair of token and home region. Updates that alternated between two races
evaluated the whole token every time.

**Fix.** Both evaluate each distinct pair once for a request.

**Tests.** `limits/large_token_with_two_races_stalls_replica`.
