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
- **Tests:** `hang/keyspace_seal_stalls_behind_other_region`, and `seal_and_move_finish_although_no_member_reaches_all_others` in the simulator.
