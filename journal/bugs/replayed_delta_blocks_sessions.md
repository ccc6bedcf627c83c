# A state delta that a start installs again blocks every session

**Found by** an independent tester (a model).

**Symptom.** Region eu crashed while it saved a state delta of us, and restarted during a second partition. Every new session at each of its
replicas got `LAGGING` for its own update until the heal. With ordinary disks, 2 of about 30 crashes around a delta did so.

**Cause.** The chunks of secondary sources can have updates beyond the position of the delta. `count_missing_entries` opens the gate once those
entries are in the inbox. Their region is paused, so no file has them yet. `DeltaCommit` still covers them with `visible`, and
`SavedDelta::install_chunks` makes all tokens cover positions that no disk of the region has. The bug came with the files `remote-delta-N`.

**Test.** `repair/replayed_delta_blocks_sessions`.
