# A one-way cut keeps a sink on standby

**Found by** an independent tester (a model). It is open.

**Symptom.** Messages from us to eu were blocked, and the active instance was in eu. A prize of us stayed unpaid, and both instances
replied 200 to `/health`. With both directions blocked, it was paid.

**Cause.** `Candidate::plan_heartbeat` in `crates/connect/src/sink/election.rs` takes a heartbeat that arrives as proof that the
leader receives the events of this region. Nothing checks that direction.

**Tests.** `connectors/one_way_cut_keeps_sink_on_standby`.
