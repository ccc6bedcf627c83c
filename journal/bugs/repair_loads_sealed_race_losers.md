# A repair held every key of the sealed keyspaces with a race

**Found by** an independent tester (a model).

**Symptom.** A replica with an empty disk took 54 MiB of sealed seasons into its store, under a limit of 16 MiB.

**Cause.** No race is decided during an installation, so each finisher seems to await an acknowledgement. An open key of a sealed keyspace had no
stub, and stayed whole.

**Fix.** That of [the same bug in a backfill](sweep_loads_whole_sealed_keyspaces.md).

**Tests.** `cold/repair_loads_sealed_race_losers`.
