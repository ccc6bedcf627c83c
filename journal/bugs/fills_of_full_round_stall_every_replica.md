# Fills of a full round stall every replica

**Found by** an independent tester (a model).

**Symptom.** 65,536 concurrent fills of a full `slots(65536)` round stopped every replica for up to 5.5 s.

**Cause.** Each change scanned the timestamps of all slots for the close timestamp.

**Fix.** The array keeps its latest timestamp and the number of slots that have it, and scans only when the last of those is
lowered.

**Cost.** 16 bytes for each round that is large or disputed.

**Tests.** `limits/fills_of_full_round_stall_every_replica`, and the lattice's property tests for the timestamp.
