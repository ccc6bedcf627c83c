# An isolated replica never replies `LAGGING`

**Found by** an independent tester (a model), in release 0.4.0. It is open, and no fix has been attempted. The script of this name shows it.

**Symptom.** 7 s after the other two replicas have acknowledged a score, an isolated replica replies nil to a new session. No answer is taken back.
`FEED` at the same replica does reply `LAGGING`.

**Promise.** Q32 as worded (docs/architecture.md#heavy-requests). G19 implies that such a replica answers queries, so the two texts disagree.

**Trigger.** One replica is cut off from its region for over 3.5 s.

**Runs.** 2 of 2 fail. 0 of 2 fail with `CONTROL=1`.

**Cause.** `LagMeter::add_sample` (crates/replication/src/failure_detection/health.rs) compares with the peers that it hears. Without any, the expected amount and the lag are 0.

**Same cause.** Probably `connectors/isolated_replica_hides_ban`.

**Fix (a guess).** Count the time in a minority as lag, or limit Q32 to replicas that hear their peers.
