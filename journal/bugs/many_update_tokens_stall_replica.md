# Many update tokens stalled a replica

**Found by** an independent tester (a model).

**Symptom.** Twenty requests with 16,000 tokens each stopped the engine for over 15 s.

**Cause.** The missing positions were sorted again for each token. A connection was not charged for tokens, so requests of 14 bytes could
repeat a large one without limit.

**Fix.** The positions are sorted once. Tokens count against the unanswered bytes of their connection, and large waiting queries get their
fence earlier. All waiting updates together await at most 65,536 positions, and 16 for each request beyond that.

**Cost.** At that bound, a finisher can get `REFUSED` before its 2 s have passed. Validation still checks the whole token.

**Tests.** `limits/many_update_tokens_stall_replica`, and `requests_are_charged_for_a_token_that_they_do_not_repeat`.
