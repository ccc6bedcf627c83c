# With one replica down, a crash hid acknowledged updates and blocked their sessions

**Found by** an independent tester (a model). Release 0.2.0 has it too.

**Symptom.** Of three replicas, one was down, and the others restarted just after an acknowledgement. Both logs had the update, but a new
session read 0, and the writer's session got `LAGGING` until the third replica returned.

**Cause.** Only a later record says that a batch is committed. A restarted holder applied the last ones with the `Close`, which
[needs the third holder](restart_with_replica_down_fills_log.md).

**Fix.** While a `Close` lacks a quorum, each holder repeats its last `Appended` reply to the origin's replica, which applies the commit rule to
them. That is the ordinary commit with late replies: a holder appends only before its first promise, so every quorum reports the batch.

A batch from the tail of an accepted value must not count. With A as the origin: B and C promise without the batch, and only C accepts. A and B
promise with it, and only B accepts, which stores it. A and C then decide the first value, although two logs have the batch.

**Still waits.** If the unreachable replica is the origin, or the only mirror that has the batch, nobody else can tell whether it was acknowledged.

**Cost.** One small message at each response timeout, from a holder whose last batch is undecided. No format changes, and 0.2.0 ignores it.

**Tests.** `sessions/crash_with_replica_down_strands_sessions`, `acknowledged_update_is_readable_after_crashes_with_a_replica_down` in the simulator,
`commit_after_the_end_of_the_origin_is_safe` and `tail_of_an_accepted_value_commits_no_batch` in the closing model.
