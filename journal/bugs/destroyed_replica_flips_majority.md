# `declare-destroyed` made the other half of a split region its majority

- **Found by** the simulator, as seed 906678 of `5f79c8a`, and on real processes by an independent tester (a model).
- **Symptom:** a region of six split in halves, and the majority truncated. One of its replicas was declared destroyed, and the other half
  truncated too. The halves never converged. In the seed, the declaration came between two splits, with every survivor reachable.
- **Cause:** the removal gave the whole vote of a failure group to its remaining member at once.
- **Fix and cost:** a removed voter keeps its share until a handover has ended. See
  [add_in_partition_makes_two_majorities](add_in_partition_makes_two_majorities.md).
- **Tests:** `tests/faults/membership/destroyed_replica_flips_majority.py`, and `removal_between_two_splits_does_not_move_the_majority`
  in `tools/simulator/src/scripted/member_changes.rs`, which keeps the sequence of the seed.
