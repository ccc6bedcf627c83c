# K26: with one replica down, the restart of another stopped truncation, seals and rounds

- **Found** in the design of [truncation](../truncation.md). An independent tester (a model) reproduced it, and another showed the refused rounds.
- **Symptom:** of three replicas, one was down, and another restarted. Seals stopped, every sealable update was refused, and so was every
  other update once the log was full.
- **Cause:** a restarted replica may have an old disk. It therefore voted on truncation only after it had caught up with both peers, and was no part
  of a quorum of two on the `Close` of the streams that its restart had ended.
- **Fix for a graceful stop (version 5):** a process whose reachable peers are no majority leaves a *deposit* with all of them
  (`crates/replication/src/truncation/shutdown_record.rs`):
  - It stops reporting checkpoints, and deposits its frontier. A successor that has reached it votes like the old process.
  - It reserves an unused incarnation. Its peers replace their streams by ones that name it, and the process stays until the old ones are closed.
    The successor takes that incarnation, so those streams continue. It has lost no record of it, whatever its disk is.

  Each peer returns a deposit only to the first process that asks, and the successor needs it from all. With the replica they are a majority, so no
  process can have voted in between without using it up. A deposit answers a probe, which lets a peer drop one that arrives after a successor's request.
  In a larger region, a stopping mirror also stays until origins have replaced the streams whose other mirror is down.
- **No fix exists for a crash.** Take A, B and C, with C unreachable, and two executions. In the first, B crashes at time t. In the second, B loses
  its link to A at t, reaches C, and the two close A's stream, make a round final and truncate their logs. B then returns with its disk of time t, and C is
  cut off again. Both are within the fault model, and A and B cannot tell them apart. In the second, a `FILL` that A acknowledges contradicts a final value,
  and a truncation leaves two counter columns that can never be merged. To rule the second out, B and C would have to refuse instead, although neither has failed.
- **Cost:** two messages. Such a stop takes one more `Close`. The other replica must be unreachable or stopping before this one exits.
- **Tests:** `availability/restart_with_replica_down_fills_log`, `availability/restart_with_replica_down_refuses_fills`, `scripted/deposits.rs` in the simulator, the unit
  tests of `deposit.rs`, and the storage model, in which a wiped replica now counts its own last frontier. `availability/crash_with_replica_down_refuses_fills` is
  expected to fail.
- **A spanning region of three members** has the same limit while one region is dark: `regions/crash_with_one_of_three_regions_dark`. With four, the streams have
  three reachable holders again after the failover, and `regions/faults_during_long_outage` holds.
