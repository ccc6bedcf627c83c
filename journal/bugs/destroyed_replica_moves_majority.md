# A removal moved the majority, or its tie-breaker, to the other side of a split

- **Found by** an independent tester (a model).
- **Symptom:** four replicas split two and two. The first member died and was declared destroyed on the other side, which then
  truncated. 20,000 acknowledged updates stayed on one disk, and no round became final.
- **Cause:** the removal moved the member's share of the vote at once. Removing the first member also moved the tie-breaker, which is
  enough in a region with four failure groups.
- **Fix and cost:** the shares and the tie-breaker belong to a set of voters, which a removal does not change. See
  [add_in_partition_makes_two_majorities](add_in_partition_makes_two_majorities.md).
- **Tests:** `tests/faults/membership/destroyed_replica_moves_majority.py`, `removal_of_the_first_member_does_not_move_the_tie_breaker` in
  `tools/simulator/src/scripted/member_changes.rs`, and the mutant `MoveVoteAtRemoval` of the storage model.
