# A move during a backfill loaded every cold key

**Found by** an independent tester (a model).

**Symptom.** Under a limit of 16 MiB, the stores reached 59 MiB and stayed there, refusing new keys.

**Cause.** Each copied key kept its entry for its pending event. Only a repair could [reopen a sweep](copy_loads_unswept_events.md).

**Fix.** Every [bulk load](restore_loads_all_abandoned_rounds.md) can. The sweeps of a destination wait until it has all its keys.

**Cost.** The group's backlog in the destination is a lower bound until its sweep ends.

**Tests.** `schema/move_loads_unswept_events`.
