# The simulator did not accept a loss that two members had recorded

- **Found by** seed 70012020 at `7b63084f`, as a hang in the check `not_repaired`. The bug was in the simulator, and the replicas are unchanged.
- **Sequence:** the disk of n2 was rolled back between the two checks of the removal of n4. That [must raise `logs_lost`](removal_raises_false_loss_alarm.md), so the
  second check proposed a loss record. A member that had reached neither replica proposed another one for the same pair, with their real log IDs. Both were closed.
- **Cause:** the `Removal` round ran `accept-loss` only if every record came from a second check. Voters do not change while a loss is unaccepted, so
  every replica kept the `restart_blocker` "the running members are not the voters yet".
- **Wrong guess:** the changes to audits were suspected first. Every audit had finished.
- **Fix:** the round also accepts another record for a pair that a second check has recorded. That record alone still fails the round, and so does one for another pair.
- **Test:** `loss_between_the_checks_of_a_removal_is_accepted_if_two_members_record_it`. It takes the first record from a cluster, and builds the second.
- **Limit:** if the record with the real log IDs is closed first, the other one is dropped. Such a schedule would still fail, although its alarm is correct.
