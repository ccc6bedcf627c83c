# A large minority exceeded its write limit after a restart

- **Found** during the [first fix of that limit](minority_limit_resets_on_restart.md).
- **Symptom:** a restarted origin of a minority of six accepted another 32 MiB.
- **Cause:** it estimated the earlier writes from its own log, which lacks the streams that it does not hold. The script of this name had come to hold without a fix, probably because
  a minority now logs copies of all batches. Those are bounded, and `minority_copy_bytes = 0` turns them off.
- **Fix:** the [stored and exchanged baseline](restarted_minority_counts_writes_before_cut.md).
- **Cost:** none beyond that of the baseline.
- **Tests:** `limit_holds_at_replicas_that_restart_or_were_down_without_the_written_stream`, which has no copies, and the script.
