# Slow syncs keep every audit from succeeding

- **Found** by an independent tester (a model), beside the fix of [`restart_raises_false_single_copy`](restart_raises_false_single_copy.md).
- **Symptom:** under a light load, with syncs of 300 to 500 ms, new increments got `OK`, but every retry of one got `UNKNOWN`. That took two slow
  disks of three, or one beside a stopped replica. With three slow disks, a restart raised a false `single_copy` that did not end, and `check-restart`
  failed. Syncs of 220 ms, one slow disk of three, and an idle region were not affected.
- **Cause:** `RedundancyMonitor::run_timers` in `crates/replication/src/recovery/redundancy.rs` gives an audit about 250 ms, whatever a sync takes.
  `report_disk` replies after the pending sync, and a reply to an earlier audit is dropped. `LATE_REPORT_TIMEOUT` only delays the alarm.
- **Fix:** an audit that lacks reports, and has not proved the copies without them, waits for two more syncs of the slowest such member, and for at most 5 s.
  Each member already reported its sync time in its probe replies.
- **Cost:** beside a slow disk, a missing copy is requested up to that much later.
- **Test:** `disks/slow_syncs_starve_audits`.
