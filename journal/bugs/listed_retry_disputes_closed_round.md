# A listed retry disputes the round that its own call has closed (open)

**Found by** an independent tester (a model).

**Symptom.** In a partition, one call closes a round, and then writes another value to it, which ends as unknown. The caller submits
`list_retries()`. Another region accepts it, and the round ends in conflict, which needs a ruling.

**Cause.** The new call has no order with the first, so it fails over and sends the `Fill` alone.

**Fix.** None. Omitting such a `Fill` from the retries was rejected on paper: the client cannot tell it from an ordinary result whose commit
timed out, so the documented recipe would lose that result. Binding the retry to one replica has not been tried. It would make that result
wait for the replica's return.

**Tests.** `wrong/listed_retry_disputes_closed_round`, which is expected to fail.
