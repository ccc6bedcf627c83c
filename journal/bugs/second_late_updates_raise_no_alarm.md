# A destroyed region's second late updates raise no alarm

- **Found** by an independent tester (a model).
- **Symptom:** us-3 of a destroyed region raised `logs_lost` for late updates, which the operator accepted. us-1 and us-2 then acknowledged 100 wins.
  us-2 reached a member and exited, and no member raised the alarm.
- **Cause:** `record_removed_writer` in `crates/replica/src/recovery/disk_losses/mod.rs` pairs the reporter with the last removed replica of another
  group, so us-2 and us-3 get the same loss record. `close_loss_records` drops a pair whose record is closed, or whose logs are both reported.
  Only a replica of a new pair, here us-1, can raise the alarm again.
- **Fix:** a pair of removed replicas has a sequence of records, and uses the first whose acceptance key is empty. A report is dropped only while a
  record of its region awaits its acceptance.
- **Cost:** a member that crashes just after the record closes, and returns after the acceptance, can raise the alarm once more.
- **Test:** `recovery/second_late_updates_raise_no_alarm`.
