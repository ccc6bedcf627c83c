# An invented token delayed the other sessions of its request by 2 s

**Found by** reading, during the fix of [changing_token_delays_other_sessions](changing_token_delays_other_sessions.md).

**Symptom.** A win took 2.02 s if it shared a request with a token that had a future catalog version, an unknown stream or a future sequence.

**Cause.** The origin could not tell such a token from one whose batches are on their way, and waited for its timeout.

**Fix.** After 0.3 s, the origin confirms its catalog, and asks the origin of each missing position for gossip. What none of them has counts as
overdue at once, and the finishers of that token are refused as before. The other win then took 0.32 s. Splitting the request would not help,
since it has one response.

**Cost.** A real finisher is refused after 0.3 s, and not 2 s, if both this replica and the origin of its token's batch have yet to apply that batch.

**A removed or silent member.** Such a member cannot be asked, so an invented stream of it still cost 2 s. A stream that is unknown here after 0.3 s now counts as
invented if its origin is removed, or its probe is overdue. A known one is still awaited, because its `Close` ends the wait. The cost is one more case of the early refusal:
the first batch of a real stream, whose origin fails before that batch arrives here.

**What remains.** A new invented token still costs its request 0.3 s and two round trips. Some wait is unavoidable: until the origin of the position answers, the replica
has the same state as for a real token whose batch is on its way, for which it promises to wait, and the request has one response.

**Tests.** `clients/invented_token_delays_shared_request`, and `invented_stream_of_a_silent_or_removed_member_delays_a_shared_request_only_briefly`.
