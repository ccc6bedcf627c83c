# One disk that failed during a removal raised `logs_lost`

- **Found by** an independent tester (a model), in release 0.4.0.
- **Symptom:** the disk of a witness stopped syncing, `replica remove` of a stopped replica took effect, and the disk was replaced. `logs_lost` followed, although nothing was lost.
- **Cause:** the witness could have committed with the removed replica between the two checks.
- **Fix:** [fences](interrupted_removal_raises_logs_lost.md). A witness that cannot store its fence refuses the removal before anything has changed, which also fixes
  `membership/failed_remove_takes_effect`. One that has stored it may lose its disk without an alarm.
- **Cost:** none beyond that of the fences.
- **The script was changed.** It required the repeated command to succeed at once after the disk was replaced, which no safe fix allows. The witness has stored nothing, so the others
  cannot tell the script from this run: the witness restarts with a working disk, the stopped replica starts, the two acknowledge an update behind a partition, the leaver stops,
  and the disk is replaced. A silent success would discard the last copy of that update. The script now requires the refusal `may have the last copy` without an alarm, follows the
  runbook, and then requires success, no alarm and a seal as before. The old programs still fail it.
- **Tests:** the script of this name, and `witness_that_has_missed_a_removal_commits_nothing_with_the_leaver_and_may_lose_its_disk`.
