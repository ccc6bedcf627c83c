# `replica add` in a partition gave both sides a majority

- **Found by** an independent tester (a model).
- **Symptom:** four replicas split in two, and the operator added two more on the side without the majority. Both sides truncated
  their logs. After the heal, neither state dominated and no log had the batches, so the region never converged.
- **Cause:** `Membership::is_majority` weighed the members that a replica knew, and an addition or a removal changed those weights
  in one step. The majorities before and after it need not share a member.
- **Fix:** the catalog names the **voters** of each region, and no member change alters them. An added member has no vote, and
  a removed one counts as unreachable. The first available member of the region then changes the voters in the background:
  1. `BeginVoterChange` names the remaining voters and the added members that run. A majority now needs both sets.
  2. `VoterHandover` runs steps 2 and 3 of truncation with such majorities. A replica reports only once the change is in its log,
     and a report counts only under the voters that its sender knew.
  3. `FinishVoterChange` drops the old set.

  All members together are always a majority, so a region recovers from the destruction of most voters. Truncation, the audit of
  two copies, the vote of a restarted replica and `minority_backlog_bytes` all use this one predicate.
- **Rejected:**
  - Refusing the command in a partition. A split can follow it at once.
  - Joint majorities from `AddReplicas` on. Members that never start would stop truncation.
  - Resetting `is_voter` after a removal. A restart forgets the earlier members, and removals have no order.
- **Bugs in the first version:** six removals in quick succession used up the majority before any handover had ended, which
  `limits/closed_stream_growth.py` showed. `replica remove` now waits until the region can lose a failure group, unless seals may be stuck.
  And the background proposal and an operator's request in a distant region voided each other at every retry, which
  the simulator showed as `replacement_stalled`. A voter change now waits 1.5 to 3 s after a lost proposal.
- **Cost:**
  - Two catalog variants, so the rule needs wire version 5. Until that is active, votes change as in 0.2.0, whose replicas must
    compute the same majorities.
  - Each member change takes two more catalog changes, and up to two checkpoints at each member of its region.
  - Until those end, a removed member counts as a failed one. They wait while seals are stuck.
- **Tests:** `tests/faults/membership/add_in_partition_makes_two_majorities.py`, `tools/simulator/src/scripted/member_changes.rs`, and
  the bounds `ADDED_VOTER` and `REMOVED_VOTER` of the storage model, with four mutants.
