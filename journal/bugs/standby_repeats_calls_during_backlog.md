# A standby repeated calls while the leader had a backlog

**Found by** an independent tester (a model), in the deliveries of standbys.

**Symptom.** No process, link or call failed. The leader had 18 s of work for one trigger. The standby delivered all 300 events of
another trigger, and the leader then delivered them again. Commit `8a6bb5bc` made one call for each event.

**Cause.** `PendingEvents` measures the progress of each feed alone, but all feeds of a sink waited in one queue, `Deliverer::call_permits`.
The leader does not notice that an event in that queue has been acknowledged.

**Fix.** Only one event of each feed waits in that queue at a time, so the leader serves its feeds in round-robin order, and each makes progress.
A feed's permit goes to its earliest waiting event (`CallQueue`).

**Failed attempt.** With the round-robin order alone, 872 events were repeated. A feed's calls then followed the order in which its tasks
were scheduled, which need not begin with its first event.

**Rejected.** Counting the progress of any feed for all. Steady traffic in one feed would then hide the events of another that the leader
cannot deliver.

**Limit.** A standby still repeats calls if the first event of a feed needs over 10 s for its wait and its call together. That takes far
more feeds with a backlog than concurrent calls. [Slow calls](standby_repeats_slow_calls.md) no longer cause it.

**Tests.** `connectors/standby_repeats_calls_during_backlog`, `permits_alternate_between_feeds_and_follow_the_sequence_numbers`.
