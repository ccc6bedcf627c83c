# A state delta that a start installed again blocked every session

**Found by** an independent tester (a model), as a regression of [saved deltas](survivors_with_slow_disks_forget_lost_region.md).

**Symptom.** A region crashed right after it had saved a delta, and restarted in a second cut. Every new session got `LAGGING`.

**Cause.** The delta had keys of entries after its position, which tokens must cover. Those entries were only in the inbox, since their region was paused.

**Fix.** They are written to the `remote-N` file before the delta's commit.

**Cost.** They are written twice.

**Limit.** Entries that only a concurrent, unsaved delta replaces are not covered.

**Test.** `repair/replayed_delta_blocks_sessions`.
