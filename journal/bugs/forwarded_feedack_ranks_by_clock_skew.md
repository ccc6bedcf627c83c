# Forwarded replays of `FEEDACK` ranked by the clocks of their origins

**Found by** a tester (a model), in the fix of [`replay_gives_race_position_twice`](replay_gives_race_position_twice.md).

**Symptom.** After a restore, the sequential `FEEDACK`s of one session gave the winners shuffled positions.

**Cause.** The claims were ordered by the wall clocks of their origins.

**Fix.** They follow the rule for finishers. A claim has the timestamp of its batch, which exceeds those of all batches that its origin has seen, and
the origin first applies the session's token.

**Cost.** A replayed `FEEDACK` waits for its token, and is refused by a replica that stays behind it.

**Test.** `backup/forwarded_feedack_ranks_by_clock_skew`.
