# A replica that lacks a new race reorders the finishers of a pipeline

**Found by** an independent tester (a model). It is open.

**Symptom.** After `schema apply` had succeeded, a replica returned from a cut or a pause. It acknowledged three pipelined
`TALLY`s, and the second ranked before the first.

**Cause.** `RaceOrder` in `resp/race_order.rs` holds a group only for the races of the local catalog. Several requests of the
connection are therefore in flight, while they are forwarded to a spanning member or wait for the catalog of their token. A
request with one update gets its claim in a later batch, and one with several updates in its own.

**Test.** `races/outdated_replica_reorders_pipeline_of_new_race`.
