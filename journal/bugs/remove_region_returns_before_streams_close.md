# `remove-region` returned before its streams were closed

- **Found by** an independent tester (a model).
- **Symptom:** `remove-region` and `check-restart` passed, one replica was stopped, and every seal of the cluster waited for it.
- **Cause:** the removal orphaned the region's open streams, whose `Close` then needed the vote of every member. Neither command waited for that.
- **Fix (version 5):** after `FinishDrain`, the region's members abandon their streams, and close them with an ordinary quorum and no
  successor. The barrier before `FinishDrain` has shown that no member accepts an update again, so finality need not wait for the region.
  The members are removed only once two failure groups of another region have checkpointed those closes.
- **Fix (any version):** `check-restart` fails in every region while an open stream has two removed holders or a region without members, and
  at the proposer of any other `Close` that needs every member.
- **Cost:** if two holders of a stream fail after the drain, the command waits until they return or are declared destroyed.
- **Tests:** `membership/remove_region_returns_before_streams_close`; `removed_region_has_closed_its_streams_without_a_loss` and
  `no_replica_is_safe_to_restart_while_a_close_needs_every_member` in the simulator.
