# A third disk fault raised a false `logs_lost` (open)

- **Found by** the simulator, as seed 93001082 at `9316aef8`, which was one of 3,440 schedules.
- **Symptom:** n3, n4 and n3 again had a corrupt file within 1.5 s, each only after `check-restart` had passed at the previous one. Nothing was lost, but `logs_lost` followed.
- **Cause, from the trace:** after the second fault, n5 began to close a loss record for the old logs of n3 and n4. Only the copy at n3 could show that it needed no loss.
  n4 had answered a query about that record, but did not yet hold it as an open stream, so it passed `check-restart`. The third fault then removed the evidence.
- **Reproduced** in 6 of 24 scripted runs. In three of those, the witness did not reach the first replica after the second loss, so it could not have fetched the evidence then.
- **Not fixed.** The witness would have to ask for the copy as soon as one log of an exposed pair is lost, and drop the pair then. `ReportCopy` names no process, so a late reply could end the pair of a
  later log, and hide a real loss. That needs a new message and a model. A false alarm loses nothing, and `accept-loss` ends it.
- **A region of four** has a second false alarm: a witness loses its disk between the two checks of a removal, while the other member of the leaver's failure group is unreachable. The witness's
  new log could register at that member and the leaver alone, so [no fence counts it](interrupted_removal_raises_logs_lost.md), and the remaining members cannot rule out a commit with the leaver.
- **Tests,** both expected to fail: `third_disk_loss_immediately_after_a_passed_restart_check_raises_no_alarm` and `disk_loss_during_a_removal_in_a_region_of_four_raises_no_alarm`.
