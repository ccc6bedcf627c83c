# A changing token delayed other sessions

**Found by** an independent tester (a model).

**Symptom.** Without any race, an update took 2 s whenever it shared a request with a token that had a future catalog version and a new stream.

**Cause.** Every update of such a token counted as a possible finisher, even after a wait for that version had timed out.

**Fix.** A token whose catalog version is overdue is treated like any other: only its finishers wait.

**Limit.** A request still waits as a whole. A real finisher with an invented stream, or a token with a lower future version than
any before, delays its request by 2 s.

**Tests.** `clients/changing_token_delays_other_sessions`.
