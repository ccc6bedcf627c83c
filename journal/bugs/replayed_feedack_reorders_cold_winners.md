# One replayed `FEEDACK` ranks its cold keys last

**Found by** a tester (a model), in the fix of [`replay_gives_race_position_twice`](replay_gives_race_position_twice.md). It is open, and no fix was attempted.

**Cause.** A cold key is validated after its load, and its claim has that later time.

**Test.** `replayed_feedack_reorders_cold_winners`, which is expected to fail.
