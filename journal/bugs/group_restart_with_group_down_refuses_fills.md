# With one failure group down, the restart of a whole second one stopped rounds

- **Found by** an independent tester (a model), as a gap in [deposits](restart_with_replica_down_fills_log.md).
- **Symptom:** in a region of six, one failure group was down, and both members of another were restarted together. The region refused rounds until the first returned.
- **Causes:**
  - The two witnessed each other's deposits, which their restarts erased.
  - An origin without a mirror named its usual member of that group, not the one with a reservation.
  - A deposit needed witnesses that are a majority with the depositor, which one failure group and half of another are only with the first voter.
  - In a region of nine, a learner exited at once, while an origin whose mirror was stopping was about to name it.
- **Fix:**
  - A [stopping peer is no witness](restart_just_after_peer_stop_refuses_fills.md), and a reservation of any member of the group is preferred.
  - Only the vote needs a majority. Without one, a deposit still reserves an incarnation. Any fixed set of witnesses gives that to one process, so
    the successor takes it once those of other failure groups have returned it. A member of the own group is a witness only if the vote needs it.
  - While a member of its region is unreachable, a stopping process stays for 200 ms.
- **Cost:** those 200 ms, and one field in two messages of version 5.
- **Tests:** `availability/group_restart_with_group_down_refuses_fills` and `availability/second_group_restart_refuses_fills`. In the simulator,
  `seals_resume_after_a_second_failure_group_has_restarted_at_once` and `seals_resume_after_a_second_failure_group_has_stopped_member_by_member`.
