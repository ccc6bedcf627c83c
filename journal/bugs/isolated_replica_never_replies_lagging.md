# An isolated replica never replies `LAGGING`

**Found by** an independent tester (a model), in release 0.4.0.

**Symptom.** 7 s after the other two replicas have acknowledged a score, an isolated replica replies nil to a new session. No answer is taken back.
`FEED` at the same replica does reply `LAGGING`.

**Promise.** Q32 as worded (docs/architecture.md#heavy-requests). G19 implies that such a replica answers queries, so the two texts disagree.

**Trigger.** One replica is cut off from its region for over 3.5 s.

**Runs.** 2 of 2 fail. 0 of 2 fail with `CONTROL=1`.

**Cause.** `LagMeter::add_sample` (crates/replication/src/failure_detection/health.rs) compares with the peers that it hears. Without any, the expected amount and the lag are 0.

**Same cause.** Probably `connectors/isolated_replica_hides_ban`.

**Why it is a limit.** Take two runs. In the first, eu-3 is isolated, and the other two acknowledge a score. In the second, both others have crashed, and nobody
acknowledges anything. eu-3 receives the same messages in both, so it replies the same. G19 requires an answer in the second run, so the first gets that answer too.
The two promises cannot both hold. Replying `LAGGING` in both would stop `PROGRESS`, scores and waits at the last running replica, and would prevent no wrong answer:
nil means "not known yet", and a session with the update's token does get `LAGGING`.

The manual now says that the replica must hear of its lag. An isolated replica fails `/ready` while a majority may exist elsewhere, and a ban is read only after a new seal.

**Test.** `queries/isolated_replica_never_replies_lagging`, which is listed as a limit.
