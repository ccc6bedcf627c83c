# A restored replica loaded every abandoned round into memory

**Found by** an independent tester (a model).

**Symptom.** With a limit of 32 MiB, the first start after a restore took 352 MiB.

**Cause.** An incomplete round could leave memory only after an idle period, and a copy has the epoch of its arrival. The clock of the store
stands still while a checkpoint is loaded, so no period ever ended.

**Fix.** `Store::is_bulk_loading` tells whether a restore, a repair, a replay or a move is adding keys to a keyspace. Urgent eviction then
needs no idle period. The load of a checkpoint now counts as a recovery, so it can also defer pending events, as a repair does.

**Cost.** While memory is short during such a load, a round that is still being played can leave too. Its next fill costs a read.

**Tests.** `backup/restore_loads_all_abandoned_rounds`, which now peaks at 74 MiB.
