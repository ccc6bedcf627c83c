# A restart while a group is inactive scans its keyspace's log in one turn

- **Found** as the limit of [an earlier fix](restart_with_inactive_group_scans_log.md).
- **Symptom:** with 3 million logged updates of the group's keyspace, one turn after the restart used 3.6 s of CPU time. The replica replies to nobody during a turn.
- **Cause:** `track_unmarked_values` collected the keys of all unapplied batches in one call.
- **Fix:** each turn scans about 256 KiB of them, and no entry is applied until the last. A key that a state delta marks meanwhile is tracked at its mark.
  The script's longest turn fell from 3.9 s to 71 ms.
- **Cost:** the scan takes as long as before, and the replica lags for that time, but it replies.
- **Tests:** the script of this name, and `logged_update_makes_the_event_old_if_a_state_delta_marks_its_key_during_the_scan_of_the_log`.
