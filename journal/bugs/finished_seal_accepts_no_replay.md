# A keyspace accepts no replay once the end of its seal is proposed

**Found by** a review of the code (a model). **Open.**

**Symptom.** A replica lagged while a `schema seal` ended, and the other two then lost their disks. It refused the replay of an acknowledged
`MAX 99`, and the key became final with 10.

**Cause.** The barrier before `FinishSeal` makes only its proposer apply every update. A lagging member reports at once, and logs the change
without the updates that it relies on. No later rule can accept the replay: the seal may have given final answers at a replica that is cut off,
and a replay looks like any new update. `FinishRekeying` has the same barrier. A move waits for checkpoints only in a cluster with several regions.

**Remedy.** Make the replay unnecessary: propose the change only once `Task::poll_checkpoints` holds, as the activation of a group does. Each seal
then waits for a checkpoint at every member. The simulator's scripts for a deferred `FinishSeal`, and their mutations, need a member that lacks
its frontier, and have to be written anew with it.

**Test.** `recovery/finished_seal_accepts_no_replay`, which is expected to fail.
