# A standby repeats calls while the leader has a backlog

**Found by** an independent tester (a model), in the deliveries of standbys. It is open.

**Symptom.** No process, link or call failed. The leader had 18 s of work for one trigger. The standby delivered all 300 events of
another trigger, and the leader then delivered them again. Commit `8a6bb5bc` made one call for each event.

**Cause.** `PendingEvents` measures the progress of each feed alone, but all feeds of a sink wait in one queue, `Deliverer::call_permits`.
The leader does not notice that an event in that queue has been acknowledged.

**Test.** `connectors/standby_repeats_calls_during_backlog`.
