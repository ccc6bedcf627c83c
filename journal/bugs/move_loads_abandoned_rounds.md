# A move loaded abandoned rounds faster than they could leave memory

**Found by** an independent tester (a model).

**Symptom.** Under a limit of 16 MiB, a move took the stores to 42 MiB, and over half of the wins in another keyspace were refused.

**Cause.** An incomplete round could leave memory only after an idle period, and a copy has the epoch of its arrival. Eviction found no
victim and paused, so the copy did not wait for it.

**Fix.** See [the restore](restore_loads_all_abandoned_rounds.md). The copy also [waits for the slowest
member](group_without_backfill_exceeds_memory_limit.md).

**Tests.** `schema/move_loads_abandoned_rounds`.
