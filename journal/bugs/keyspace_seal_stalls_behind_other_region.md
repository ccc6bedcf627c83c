# K19: one broken link stalled `schema seal`

- **Found** before release 0.2.0. An independent tester (a model) reproduced it, and established the cause.
- **Symptom:** while the first member could not reach some other member, `schema seal` never finished, and its keyspace refused updates.
  Moves, retirements and groups without backfill had the same wait.
- **Cause:** the first member runs the barrier, and needed a direct reply from every member.
- **Fix (version 5):** after 500 ms, each repeated request also goes through a member that has reported, in rotation. Every hop waits for its
  sender's catalog, so a relayed report proves what a direct one does.
- **Rejected on paper:** letting other members complete the change. Their proposals conflict, two would copy one keyspace, and no member
  may reach all others.
- **Cost:** two new messages. The first member must still be able to commit its proposal, so it must reach another failure group.
- **Regression:** the fix of [destroyed_pair_raises_no_alarm](destroyed_pair_raises_no_alarm.md) made a barrier wait for any two replicas of
  different failure groups that a member could not reach. A report now names the last known processes of each such pair, and the reporter's own last
  16. The wait ends once one of the pair has reported from a log with the named process, since it then reports their streams itself.
- **Tests:** `schema/keyspace_seal_stalls_behind_other_region`, and in the simulator `seal_and_move_finish_although_no_member_reaches_all_others` and
  `seal_finishes_while_an_unreachable_pair_reports_through_another_region`.
