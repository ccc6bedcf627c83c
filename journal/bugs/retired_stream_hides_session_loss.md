# A session was not told that its update was lost

- **Found by** the simulator, as seed 20030324 at `d0034f9` (`read_your_writes`).
- **Symptom:** two of three disks are wiped, and the survivor restarts before it has checkpointed. `logs_lost` is raised. A session whose
  update was lost then read a value without it, instead of `LAGGING`.
- **Cause:** the update's stream had been retired, so the session's token named only the batch that retired it. That batch survived in the survivor's log,
  and was applied again after a shorter, lossy `Close`.
- **Fix (version 6):** such a batch makes its stream [stale](../stale-streams.md), and a token from before the loss that names it is refused.
- **Tests:** `recovery/retired_stream_hides_session_loss`, which gets nil at all three replicas of release 0.3.0;
  `session_is_refused_although_the_stream_of_its_lost_update_was_retired` in the simulator; and the tests of `table/retirement.rs`.
