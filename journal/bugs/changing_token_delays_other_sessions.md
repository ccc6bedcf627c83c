# A changing token delayed other sessions

**Found by** an independent tester (a model).

**Symptom.** Without any race, an update took 2 s whenever it shared a request with a token that had a future catalog version and a new stream.

**Cause.** Every update of such a token counted as a possible finisher, even after a wait for that version had timed out.

**Fix.** A token whose catalog version is overdue is treated like any other: only its finishers wait.

**Limit.** A request still waits as a whole: see [invented_token_delays_shared_request](invented_token_delays_shared_request.md).

**Tests.** `clients/changing_token_delays_other_sessions`.
