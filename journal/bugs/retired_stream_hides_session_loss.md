# A session is not told that its update was lost (open)

- **Found by** the simulator, as seed 20030324 at `d0034f9` (`read_your_writes`).
- **Symptom:** two of three disks are wiped, and the survivor loses power before it has checkpointed a state delta. `logs_lost` is raised. A session whose
  update was lost then reads a value without it, instead of `LAGGING`.
- **Cause:** the update's stream had been retired, so the session's token named only the batch that retired it. That batch survived in the survivor's log.
- **Fix:** none. Tokens could name every unaccepted lossy `Close`, and a replica could refuse those that lack one. But the reply to the session's next update replaces
  its token, as it did in this schedule, so that would not have helped. A token that never omits a stream grows without bound.
- **Tests:** it has no script.
