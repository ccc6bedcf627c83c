# A restart during the cut of a region stopped a backfill

**Found by** an independent tester (a model).

**Symptom.** A consumer got 5,700 of 20,000 events of final rounds, and then `LAGGING` until the heal.

**Cause.** The fix of [copy_loads_unswept_events](copy_loads_unswept_events.md) let keys that are not final pause a sweep until they had become final,
which the cut prevented.

**Fix.** They count only while the replica is catching up.

**Tests.** `cold/restart_in_cut_stops_sweep` and `keys_that_are_not_final_stop_no_sweep_after_a_restart`.
