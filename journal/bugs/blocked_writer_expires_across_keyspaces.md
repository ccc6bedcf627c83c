# A blocked writer got `EXPIRED` if it also wrote to a keyspace without a race

**Found by** an independent tester (a model).

**Symptom.** 902 of 10,001 first attempts got `EXPIRED`.

**Cause.** An attempt at [blocked_race_finishers_expire](blocked_race_finishers_expire.md) blocked all of a writer's increments in
one keyspace, and logged those in between.

**Fix.** That attempt was undone.

**Tests.** `counters/blocked_writer_expires_across_keyspaces`.
