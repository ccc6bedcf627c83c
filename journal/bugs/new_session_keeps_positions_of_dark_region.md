# `SESSION NEW` kept the positions of a region that was cut off

**Found by** an independent tester (a model).

**Symptom.** The token of the new session got `LAGGING` at every surviving replica, and its first finisher `REFUSED`.

**Cause.** The reply to a query repeats the positions that it has skipped. The connection stored them with the state of the replica, which
`SESSION NEW` keeps.

**Fix.** The connection does not store the positions that the query itself has sent. The imported token still has them until `SESSION NEW`.

**Tests.** `sessions/new_session_keeps_positions_of_dark_region`.
