# A complete backup lacked updates, with one old disk and one stopped replica (K11)

- **Found by** the project's earlier checks, and reproduced by an independent tester (a model).
- **Symptom:** the backup succeeded with 1 of 100 acknowledged wins.
- **Cause:** `list_needed_holders` trusted a restarted holder whose log ID was unchanged. A stream that only the stopped member
  and the old disk's earlier process had held was not even known.
- **Fix:** for the origin of a stream and each of its mirrors, one of the two must be the process that the descriptor names, or
  both must report. Each process also asks the other failure groups of its region once for their streams (`StreamSurvey`), and a
  backup needs the members that have not answered some reporter.
- **Cost:** while a member is down, a restart in another failure group of its region makes backups fail or be marked until that
  member is started or removed. No rule can avoid that: the reachable disks are the same after a restart as after a rollback. A
  new message, `Report2`, needs wire version 5; under version 4 only the source's own survey counts.
- **Tests:** `tests/faults/backup/backup_complete_despite_old_disk.py`,
  `backup_fails_if_a_restarted_holder_may_have_an_old_disk_and_the_other_one_is_down` and
  `backup_fails_if_only_a_stopped_member_and_an_old_disk_may_have_known_a_stream` in the simulator.
