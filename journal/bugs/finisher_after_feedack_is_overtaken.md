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

**Later,** release 0.4.0 withdrew the promise of pipeline order, and deleted its code. The promise [has returned](../race-order.md) with another design, and the original
script holds as `races/finisher_after_feedack_is_overtaken`.
