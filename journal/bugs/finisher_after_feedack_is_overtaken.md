# A finisher that waits for a `FEEDACK` of its key loses its race position

**Found by** an independent tester (a model).

**Symptom.** One pipeline has a win of `ada`, the `FEEDACK` of its event, the win with which `ada` finishes a race, and that of
`bob`. `bob` got the prize.

**Cause.** The fix of [pipeline_feedack_overtakes_update](pipeline_feedack_overtakes_update.md) blocks the updates that follow an
undecided `FEEDACK` of their key, but not those of other keys.

**Fix.** In a keyspace with an open race, the later updates of the request are blocked too. A RESP pipeline holds a race's updates
while an earlier request of it has a `FEEDACK`.

**Cost.** Each such sequence in one request takes two more commits for the rest of its keyspace.

**Tests.** `wrong/finisher_after_feedack_is_overtaken`.

**Later,** the promise of pipeline order [was withdrawn](../race-order.md), and this fix deleted. `races/finisher_on_other_route_ignores_token` replaces the script.
