# Ballots for a Close preempted each other forever

**Found by** an independent tester (a model).

**Symptom.** With syncs of 600 ms at one replica, the restart of another stopped all seals. So did a `Close` that carried a batch
of hundreds of megabytes.

**Cause.** A holder preempted another's ballot 400 to 800 ms after its vote, and the loser started again as soon. A ballot needs
two syncs of every holder once one has restarted.

**Fix.** After round 2, the wait for a running competitor doubles with each round, up to 32 times.

**Cost.** If the proposer of a late round runs but makes no progress, the next one waits longer.

**Tests.** `disks/slow_disk_close_livelock` and `competing_ballots_back_off_until_a_slow_disk_can_vote`.
