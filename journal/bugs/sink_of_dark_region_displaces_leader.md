# The sink of a cut-off region displaces the leader of a healthy one

**Found by** an independent tester (a model).

**Symptom.** With spanning members and a trigger in an ordinary keyspace, eu was cut off. Its standby, which also listed us, became
the only active instance. A prize of us stayed unpaid, and both instances replied 200 to `/health`.

**Cause.** `Election::update_role` in `crates/connect/src/sink/election.rs` reads the heartbeat in eu, where it no longer changes,
and claims the next term. That update fails over to us, whose leader yields. The new leader reads the feed in eu, which
answers an ordinary keyspace with empty pages.

**Fix.** The standby [delivers overdue events](one_way_cut_keeps_sink_on_standby.md), whatever the reason. The election is unchanged, so the
leader is still displaced.

**Cost.** A prize can be 10 s late. If every instance lists the cut-off region first, none saw the events of ordinary keyspaces in
the other regions. That is [fixed](cut_off_first_region_hides_prizes.md).

**Tests.** `connectors/sink_of_dark_region_displaces_leader`.
