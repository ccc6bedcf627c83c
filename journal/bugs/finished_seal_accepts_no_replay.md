# A keyspace accepts no replay once the end of its seal is proposed

**Found by** a review of the code (a model). **Open.**

**Symptom.** A replica lagged while a `schema seal` ended, and the other two then lost their disks. It refused the replay of an acknowledged
`MAX 99`, and the key became final with 10.

**Cause.** The barrier before `FinishSeal` makes only its proposer apply every update. A lagging member reports at once, and logs the change
without the updates that it relies on. No later rule can accept the replay: the seal may have given final answers at a replica that is cut off,
and a replay looks like any new update. `FinishRekeying` has the same barrier. A move waits for checkpoints only in a cluster with several regions.

**Attempt.** The replay is unnecessary if `poll_final_barrier` also waits for `Task::poll_checkpoints`, as the activation of a group does. The
script holds with that line. It is not merged: each seal would wait for a checkpoint at every member, which is unmeasured, and the simulator's
scripts and mutations for a deferred `FinishSeal` need a member that lacks its frontier, so they have to be written anew.

**Test.** `recovery/finished_seal_accepts_no_replay`, which is expected to fail.
