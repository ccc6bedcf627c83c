# `check-restart` passed before a dead disk of its own failure group was repaired

- **Found by** an independent tester (a model).
- **Symptom:** the command passed at eu-1 while the wiped eu-4 had not started. One more lost disk then lost 100 acknowledged wins.
- **Cause:** the command ignored unreachable members of its own failure group, and the metric ignored all that shared no stream. No audit starts
  until a new process is seen, so `two_copies` still counted the lost log.
- **Fix:** any unreachable member of the region is a `restart_blocker`. So is a stop that leaves the region without a majority of its voters.
- **Cost:** a failure group can no longer be stopped member by member with a check before each. A dead member blocks the check until it is removed.
- **Tests:** `membership/check_restart_ignores_dead_disk_in_own_group`, `restart_is_blocked_while_a_member_of_the_own_failure_group_is_unreachable`.
