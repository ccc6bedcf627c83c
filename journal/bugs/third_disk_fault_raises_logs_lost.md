# A third disk fault raised a false `logs_lost` (open)

- **Found by** the simulator, as seed 93001082 at `9316aef8`, which was one of 3,440 schedules.
- **Symptom:** n3, n4 and n3 again had a corrupt file within 1.5 s, each only after `check-restart` had passed at the previous one. Nothing was lost, but `logs_lost` followed.
- **Cause, from the trace:** after the second fault, n5 began to close a loss record for the old logs of n3 and n4. Only the copy at n3 could show that it needed no loss.
  n4 had answered a query about that record, but did not yet hold it as an open stream, so it passed `check-restart`. The third fault then removed the evidence.
- **Fix:** none has been attempted. `check-restart` would have to fail while any member of the region has an unclosed loss record.
- **Test:** none. The seed gives another schedule in later commits.
