# K19: one broken link stalled `schema seal` (partly open)

- **Found** before release 0.2.0. An independent tester (a model) reproduced it, and established the cause.
- **Symptom:** while the first member could not reach some other member, `schema seal` never finished, and its keyspace refused updates.
  Moves, retirements and groups without backfill had the same wait.
- **Cause:** the first member runs the barrier, and needed a direct reply from every member.
- **Fix (version 5):** after 500 ms, each repeated request also goes through a member that has reported, in rotation. Every hop waits for its
  sender's catalog, so a relayed report proves what a direct one does.
- **Rejected on paper:** letting other members complete the change. Their proposals conflict, two would copy one keyspace, and no member
  may reach all others.
- **Cost:** two new messages. The first member must still be able to commit its proposal, so it must reach another failure group.
- **Open again:** the script held with that fix, and fails on later code. It cuts off two replicas of different failure groups, and the fix of
  [destroyed_pair_raises_no_alarm](destroyed_pair_raises_no_alarm.md) makes a barrier wait for such a pair. That fix stays, since it prevents a wrong
  answer. Untried: a barrier could drop the wait once one of the pair has reported to it with an unchanged log and process.
- **Tests:** `hang/keyspace_seal_stalls_behind_other_region`, which is expected to fail, and `seal_and_move_finish_although_no_member_reaches_all_others` in the simulator.
