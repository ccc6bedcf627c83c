# A refused replay of a `FEEDACK` lost its position to the later ones

**Found by** the project, as the limit of [an earlier fix](replayed_feedack_reorders_cold_winners.md).

**Symptom.** After a restore, one `FEEDACK` named bob and ada, and bob's win had not been replayed yet. Ada got position 1, and bob's retry got 2.

**Cause.** A refusal did not stop the later acknowledgements, because its key may never finish.

**Fix.** After a transient error of a replayed `FEEDACK` that could rank its key, the replica refuses the later ones of that race in the request, unless their positions are decided.
A connection refuses the `FEEDACK`s of that trigger that it had read before it wrote the error, while the keyspace has an undecided race.

**Cost.** A key that will never finish must be left out of the retry. A connection does not know of the replay, so it also refuses the pipelined acknowledgements of an ordinary
consumer after an error, and they succeed when retried.

## A `FEEDACK` that arrives after the error

**Symptom.** The rest of a pipeline that was still in the socket, or delayed by the network, passed the failed `FEEDACK` and took its position.

**Fix.** Until the restore or the loss is accepted, the connection refuses each `FEEDACK` of that trigger until one arrives that has failed there before. Only a client that
has read an error sends that. Unlike [a `SEAL`](unread_update_passes_failed_seal.md), these commands have one right order, so a retry cannot begin with a new one that must pass.

**Cost.** During a replay, the first new `FEEDACK` after an error is refused once, even if its client has read the error.

**Limit.** Another connection knows nothing of the failure. A pipeline that has the failed `FEEDACK` twice ends the barrier.

**Tests.** `backup/refused_feedack_loses_position`, `replayed_acknowledgement_that_arrives_after_an_error_is_refused_until_a_retry`.
