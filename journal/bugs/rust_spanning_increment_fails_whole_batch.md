# One spanning increment made the Rust library refuse its whole batch

**Found by** an independent tester (a model), in 0.4.0.

**Symptom.** In a dark region, the ordinary updates of a batch were never sent if it also had an increment that must survive a region.

**Cause.** The failure of one request for a writer ended the attempt, and became the error of every item.

**Fix.** It is the error of that keyspace's increments only. The others are sent, and a `Seal` behind such an increment is held.

**Tests.** `regions/rust_spanning_increment_fails_whole_batch`.
