# An empty replica loaded every abandoned round into memory

**Found by** an independent tester (a model).

**Symptom.** Under a limit of 32 MiB, the store of a repaired replica reached 259 MiB.

**Cause.** An incomplete round could leave memory only after an idle period, and a copy has the epoch of its arrival. Eviction found no
victim and paused, so the installation did not wait for it.

**Fix.** See [the restore](restore_loads_all_abandoned_rounds.md).

**Tests.** `cold/repair_loads_abandoned_rounds`, in which the store now reaches 24 MiB.
