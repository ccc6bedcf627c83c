# Eviction in another keyspace kept a new race from accepting finishers

**Found by** an independent tester (a model).

**Symptom.** While a load kept eviction saturated, every finishing update of a race that was added to cold keys got `UNKNOWN`.

**Cause.** The loads of its sweep are background loads, which [stopped during urgent eviction](background_loads_stop_during_urgent_eviction.md).

**Fix.** That of the same bug.

**Tests.** `cold/eviction_starves_race_backfill`.
