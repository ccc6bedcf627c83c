# The rollback of a process that a survivor had seen only briefly raised no alarm

**Found by** the project itself, in simulation. It has not been shown on real processes.

**Symptom.** A replica restarted, reached one peer for a few milliseconds, and then acknowledged an update in a cut-off pair. It returned with a disk from before that restart,
and its partner with an empty one. No replica raised `logs_lost`.

**Cause.** A survivor remembered [one process](rolling_restart_hides_rolled_back_pair.md) of each peer. While its query about that one was unanswered, it did not record the next.

**Fix.** It remembers every process until a successor has answered for it, up to 16 for each peer. The format of `peer_logs` is unchanged.

**Cost.** One query every 100 ms for each such process, while its successor is reachable and has not answered.

**Tests.** `rollback_of_a_process_that_a_survivor_has_seen_only_briefly_raises_the_alarm`.
