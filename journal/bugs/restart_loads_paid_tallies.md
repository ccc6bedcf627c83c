# A restart read the record of every paid tally

**Found by** an independent tester (a model), as a regression of [the eviction of paid prizes](acknowledged_prizes_stay_in_memory.md).

**Symptom.** A restart took 18,244 loads from cold files instead of 16.

**Cause.** An acknowledgement loads a tally that has no entry, since it may have left memory. In a checkpoint, the acknowledgements precede
the stubs, so no tally had an entry yet.

**Fix.** An acknowledgement from the replica's own checkpoint loads no open tally. A tally leaves memory together with its acknowledgements,
so that checkpoint also has its entry.

**Tests.** `cold/restart_loads_paid_tallies`, and `restart_loads_no_stub_of_an_acknowledged_tally`.
