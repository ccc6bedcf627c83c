# A finisher that was held behind a late update lost its race

**Found by** an independent tester (a model). No release has it.

**Symptom.** In a region cut, the only position went to a finisher that reached the same replica 2 s after another.

**Cause.** [An earlier fix](failover_reorders_race_finishers.md) held every update to a race behind the earlier ones of its connection. One of those
was to a closed key, and waited 3.5 s for seals.

**Fix.** That rule now applies only to races whose home is another region, which are those that the failover reordered. Their seals do not wait
in a region cut. Other races have their previous rules again: they wait only after a second writer, mixed nested updates or a `FEEDACK`.

Ending the hold once the earlier request only waits for seals was not built: a replica that has forwarded the request does not know that.

**What remains.** A finisher that is held ranks by the time of its logging. Other connections can overtake it while the earlier request waits.

**Tests.** `races/race_hold_changes_winner` and `increments_in_a_race_wait_together_for_those_of_other_writers`.

**Later,** release 0.4.0 withdrew the promise of pipeline order, and deleted its code. The promise [has returned](../race-order.md) with another design, and the original
script holds as `races/race_hold_changes_winner`. A connection holds race updates again, but not behind those that wait for seals: its replica reports when the others have their outcomes.
