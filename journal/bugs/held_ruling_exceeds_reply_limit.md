# A held `RULE` replied after 5.7 s

**Found by** an independent tester (a model).

**Symptom.** In a region cut, a pipelined `RULE` behind two updates to a race got `UNKNOWN` after 5.7 s.

**Cause.** The first second for which a request was held shortened no timeout. That fits the 3.5 s of other updates, but not the 4.7 s of a ruling.

**Fix.** That second shortens the timeout of a ruling too.

**Tests.** `limits/held_ruling_exceeds_reply_limit`.
