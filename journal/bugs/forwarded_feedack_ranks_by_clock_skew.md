# Forwarded replays of `FEEDACK` rank by the clocks of their origins

**Found by** a tester (a model), in the fix of [`replay_gives_race_position_twice`](replay_gives_race_position_twice.md). It is open, and no fix was attempted.

**Cause.** The claim is ordered by the origin's wall clock. It should rank above the replayed claims that its session token covers, or `FEEDACK` should name the position.

**Test.** `forwarded_feedack_ranks_by_clock_skew`, which is expected to fail.
