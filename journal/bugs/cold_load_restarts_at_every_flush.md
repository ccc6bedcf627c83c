# A large cold key was never loaded while its keyspace kept flushing

**Found by** an independent tester (a model).

**Symptom.** After `OK` for the winning event of a tally with 2,000,000 events, `ATLEAST` got `LAGGING` and the prize did not
fire, for as long as other keys were written.

**Cause.** Any flush of the keyspace discarded every finished load.

**Fix.** A load is repeated only for the keys that a newer file may contain, and eviction selects no key with a pending load.

**Tests.** `cold/cold_load_restarts_at_every_flush`, `load_is_not_repeated_after_the_eviction_of_another_key`.
