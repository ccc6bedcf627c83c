# A restart while a group is inactive scans its keyspace's log in one turn (open)

- **Found** as the limit of [an earlier fix](restart_with_inactive_group_scans_log.md).
- **Symptom:** with 3 million logged updates of the group's keyspace, one turn after the restart used 3.6 s of CPU time. The replica replies to nobody during a turn.
- **Cause:** `track_unmarked_values` collects the keys of all unapplied batches in one call. No fix has been attempted.
- **Test:** the script of this name, which is expected to fail.
