# One update of another Rust session moved a session across a cut

**Found by** an independent tester (a model), in 0.4.0.

**Symptom.** After another session's late update, or one for an unreachable home region, a local session wrote to the other side. Its queries got
`LAGGING` until the heal.

**Cause.** That update and its hedges marked every local replica as stalled or penalized, which outranked the order of the regions.

**Fix.** A request makes two attempts in an earlier region before those marks move it on, [as in Python](python_failover_splits_other_sessions.md). A
replica that has answered nothing for 5 s of a stall is exempt.

**Cost.** If a whole region freezes, new requests leave it when its connections close after `silence_timeout` (2 s), and no longer after the first
hedges.

**Tests.** `clients/rust_failover_splits_other_sessions`.
