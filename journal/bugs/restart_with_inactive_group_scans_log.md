# A restart while a group is inactive scans the whole log in one turn

- **Found by** late replies (Q1) in histories with the operations `flood` and `schema`. `feeds/restart_with_inactive_group_scans_log` shows it.
- **Symptom:** the first turn after a restart used about 5 s of CPU time for a log of 6 million updates, and the replica replied to nobody. Without the
  inactive group, no turn used 20 ms.
- **Wrong guess:** that the overloaded machine caused it. The CPU time in the log line of a slow turn refuted that, and a profile showed the function.
- **Cause:** `collect_common_marks` put every record of the unapplied batches into a `BTreeMap`, also those of keyspaces without an inactive group.
- **Fix:** it skips the records of those keyspaces. The script's longest turn fell to 0.27 s, on a busy machine.
- **Limit:** that turn still collected the keys of the group's own keyspace, which had [its own fix](restart_with_inactive_group_scans_own_keyspace.md).
