# A replayed `FEEDACK` gave no position to a key that an import had acknowledged

**Found by** a tester (a model), in the fix of `replay_gives_race_position_twice`.

**Cause.** Only an event that was still absent got the claim.

**Fix.** The claim no longer depends on the state of the event.

**Test.** `backup/replayed_feedack_skips_acknowledged_winner`.
