# A failover reordered the finishers of one pipeline

**Found** as the limit of [an earlier fix](pipeline_reorders_race_finishers.md).

**Symptom.** The member of a home region to which a replica forwards paused for 3.5 s, and 9 of 29 positions differed from the order of the commands.

**Cause.** Later commands went to another member, and ranked before those that the paused one logged when it resumed. The order of
two requests rested on their route, which also changes with a learner's origin and with the owner of a writer.

**Fix.** A connection has one request in flight with updates to races whose home is another region. The later ones are held, and share the
next request. Applying that to every race [changed a winner](race_hold_changes_winner.md). The time for which any request
was held shortens its timeout, to no less than 1 s, so that two timeouts of a pipeline end within 5 s.

Keeping the route while an update is unanswered was rejected: under load one always is, so a dead member would never be replaced.

**Cost.** An update to such a race, even a decided one, can wait for one earlier request of its connection, which at most doubles
its latency. The connection's later updates wait with it. `BATCH` and HTTP requests are independent, and never wait.

**Tests.** `races/failover_reorders_race_finishers` and `updates_to_a_race_wait_together_for_the_earlier_ones_and_report_the_delay`.

**Later,** release 0.4.0 withdrew the promise of pipeline order, and deleted its code. The promise [has returned](../race-order.md) with another design, and the original
script holds as `races/failover_reorders_race_finishers`.
