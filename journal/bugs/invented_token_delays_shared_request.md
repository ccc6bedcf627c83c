# An invented token delayed the other sessions of its request by 2 s

**Found by** reading, during the fix of [changing_token_delays_other_sessions](changing_token_delays_other_sessions.md).

**Symptom.** A win took 2.02 s if it shared a request with a token that had a future catalog version, an unknown stream or a future sequence.

**Cause.** The origin could not tell such a token from one whose batches are on their way, and waited for its timeout.

**Fix.** After 0.3 s, the origin confirms its catalog, and asks the origin of each missing position for gossip. What none of them has counts as
overdue at once, and the finishers of that token are refused as before. The other win then took 0.32 s. Splitting the request would not help,
since it has one response.

**Cost.** A real finisher is refused after 0.3 s, and not 2 s, if both this replica and the origin of its token's batch have yet to apply that batch.

**What remains.** A new invented token still costs its request 0.3 s and two round trips, or 2 s if it names a member that is removed or does not answer.

**Tests.** `clients/invented_token_delays_shared_request`.
