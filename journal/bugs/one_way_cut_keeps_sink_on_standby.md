# A one-way cut keeps a sink on standby

**Found by** an independent tester (a model).

**Symptom.** Messages from us to eu were blocked, and the active instance was in eu. A prize of us stayed unpaid, and both instances
replied 200 to `/health`. With both directions blocked, it was paid.

**Cause.** `Candidate::plan_heartbeat` in `crates/connect/src/sink/election.rs` takes a heartbeat that arrives as proof that the
leader receives the events of this region. Nothing checks that direction.

**Fix.** A standby no longer relies on heartbeats alone (`crates/connect/src/sink/standby.rs`). It polls the first page of each feed, and
attempts an event once it and all of its predecessors have been pending for 10 s. A backlog that the leader is reducing therefore causes no
repeated calls. Only a success starts a takeover, for 30 s, so an event that the destination rejects starts none. While events are
overdue, the standby's failures show in its `/health`.

**Cost.** One feed query a second for each trigger, shard and standby. During such a fault, a prize can be 10 s late, and calls can be
repeated. An event that always fails gets one more call every 10 s from each standby. 1,024 such events [hid later ones](failing_events_hide_prize_from_standby.md) from a standby.

**Tests.** `connectors/one_way_cut_keeps_sink_on_standby`.
