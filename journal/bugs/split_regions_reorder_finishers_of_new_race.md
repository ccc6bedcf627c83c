# Two cut-off regions reorder the finishers of a new race

**Found by** an independent tester (a model).

**Symptom.** Two of four regions were cut off, and the others added a race to a keyspace with `survives = "region"`. One session then finished keys in both
cut-off regions, each after the previous `OK`. After the heal, 1 or 2 of 19 pairs were inverted.

**Cause.** `schema apply` does not wait for every member of a spanning keyspace, since each admitted spanning stream has the proposal. But the two cut-off members
had opened a new stream, and a keyspace that is not sealable needed no admission. They knew of no race, and acknowledged the finishers without claims. The `new_race`
model already had the missing rule, with the mutant `SpanningStreamNeedsNoAdmission`.

**Fix.** A spanning origin defers every new update of a spanning keyspace while its stream is not admitted.

**Cost.** Two cut-off regions whose streams have been closed refuse those updates after 1 s, until the heal. They already refused those of sealable keyspaces.

**Tests.** `races/split_regions_reorder_finishers_of_new_race`. A simulator script with a restarted pair passed without the fix too, and was removed.
