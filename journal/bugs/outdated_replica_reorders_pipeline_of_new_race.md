# A replica that lacks a new race reorders the finishers of a pipeline

**Found by** an independent tester (a model).

**Symptom.** After `schema apply` had succeeded, a replica returned from a cut or a pause. It acknowledged three pipelined
`TALLY`s, and the second ranked before the first.

**Cause.** `RaceOrder` in `resp/race_order.rs` holds a group only for the races of the local catalog. Several requests of the
connection are therefore in flight, while they are forwarded to a spanning member or wait for the catalog of their token. A
request with one update gets its claim in a later batch, and one with several updates in its own.

**Fix.** A connection treats an unknown keyspace as one with a race. It holds the updates of a race while a request from an earlier
schema is in flight. A request that follows another in flight carries the size of its connection's schema, and its origin refuses
the finishers of a later race.

**Rejected.** A hold for every spanning keyspace needs no refusal. But each such pipeline, and the ordinary updates in it, would wait for a round trip between regions.

**Cost.** Each pipelined update needs a lookup of its keyspace name, which was not measured. A forward carries the size only with wire
version 7, so the first case remains until that is active.

**Test.** `races/outdated_replica_reorders_pipeline_of_new_race`.
