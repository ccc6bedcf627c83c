# With one failure group down, the restart of a whole second one stops rounds

- **Found by** an independent tester (a model), as a gap in [deposits](restart_with_replica_down_fills_log.md). It is partly fixed.
- **Symptom:** in a region of six, one failure group was down, and both members of another were restarted together. The region refused rounds until the first returned.
- **Causes:** the two witnessed each other's deposits, which their restarts erased. And an origin without a mirror named its usual member of that group, not the one with a reservation.
- **Fix:** a [stopping peer is no witness](restart_just_after_peer_stop_refuses_fills.md), and a reservation of any member of the group is preferred. The original case then held in 7 of 7 runs.
- **Open:** a deposit needs witnesses that are a majority with the depositor. One failure group and half of another are that only if they have the first voter, so restarting
  that voter's group still fails. The reserved incarnation alone needs no majority, only a fixed set of witnesses, so separating it from the vote should fix this. That was not built.
  Restarting one member at a time works.
- **Tests:** `seals_resume_after_a_second_failure_group_has_stopped_member_by_member` in the simulator. `hang/group_restart_with_group_down_refuses_fills` restarts the first
  voter's group, and is expected to fail.

`hang/second_group_restart_refuses_fills` covers the case that is fixed.
