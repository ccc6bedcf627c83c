# A refused replay of a `FEEDACK` lost its position to the later ones

**Found by** the project, as the limit of [an earlier fix](replayed_feedack_reorders_cold_winners.md).

**Symptom.** After a restore, one `FEEDACK` named bob and ada, and bob's win had not been replayed yet. Ada got position 1, and bob's retry got 2.

**Cause.** A refusal did not stop the later acknowledgements, because its key may never finish.

**Fix.** After a transient error of a replayed `FEEDACK` that could rank its key, the replica refuses the later ones of that race in the request, unless their positions are decided.
A connection refuses the `FEEDACK`s of that trigger that it had read before it wrote the error, while the keyspace has an undecided race.

**Cost.** A key that will never finish must be left out of the retry. A connection does not know of the replay, so it also refuses the pipelined acknowledgements of an ordinary
consumer after an error, and they succeed when retried. It does not cover input that it had not read yet.

**Test.** `backup/refused_feedack_loses_position`.
