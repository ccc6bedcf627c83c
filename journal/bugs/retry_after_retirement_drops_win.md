# A running connector dropped the win of a result that it had seen accepted

**Found by** the project, while analysing [the case of a killed connector](retired_round_drops_win_of_accepted_result.md).

**Symptom.** A round accepted a result while the shard of the win was down. The shard returned, and the round's keyspace was retired before the next
attempt. The message became a dead letter without a win.

**Cause.** Each attempt sent the fills again, and stopped at `RETIRED`.

**Fix.** An instance remembers the unfinished messages all of whose fills it has seen acknowledged, by position and payload, and skips those
fills in a retry. Unlike a delivery count, that is proof of their acceptance.

**Cost.** Up to 10 MB for a source during an outage.

**Superseded.** [Rules](retired_round_drops_win_of_accepted_result.md) have replaced this fix, and its test.
