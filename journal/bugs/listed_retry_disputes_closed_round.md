# A listed retry disputes the round that its own call has closed

**Found by** an independent tester (a model).

**Symptom.** In a partition, one call closes a round, and then writes another value to it, which ends as unknown. The caller
submits `list_retries()`. Another region accepts it, and the round ends in conflict, which needs a ruling.

**Cause.** The new call has no order with the first, so it fails over and sends the `Fill` alone.

**Fix.** In both libraries, the retry carries the token of the earlier acknowledgements. It is sent only to a replica that has
answered an empty query with that token, and is not hedged. Omitting the `Fill` from the retries was rejected: the client cannot
tell it from an ordinary result whose commit timed out, so the documented recipe would lose that result.

**Cost.** The retry stays unknown while its client reaches only replicas that lack the earlier fills.

**Tests.** `ordering/listed_retry_disputes_closed_round`, and the tests
`…retry_of_a_late_fill_is_sent_only_to_a_replica_that_has_the_earlier_fills` of both libraries.
