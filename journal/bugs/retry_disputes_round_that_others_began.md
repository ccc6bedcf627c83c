# A retry disputed a round that an earlier call had begun

**Found by** an independent tester (a model).

**Symptom.** In a partition, one call closed a round with its last slot, and then wrote another value there. The round ended in
conflict.

**Cause.** The retry [repeated the fills of its own call](python_retry_lets_fill_pass_last_fill.md), which do not close the round
at a replica that lacks those of other calls.

**Fix.** A late `FILL` ends as `UNKNOWN` while its round is not final. Neither library retries an unknown `Fill` after an
acknowledged one of its key.

A `Fill` that was refused is still retried elsewhere. So is one that the caller submits again:
separate calls have no order across a failover. A lost reply has [its own rule](short_origin_pause_disputes_closed_round.md).

**Cost.** Such a `Fill` is reported as unknown after one attempt.

**Tests.** `ordering/retry_disputes_round_that_others_began` and `unknown_fill_after_an_acknowledged_one_of_its_key_is_not_retried`
in both libraries.
