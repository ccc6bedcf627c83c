# `replica remove` refuses a member that stopped directly after an addition (open)

- **Found** by the setup of `empty_replica_knows_no_living_peer`, in about one run of four.
- **Symptom:** the removal fails with "eu-2 may have the last copy", although no disk was lost.
- **Cause:** since [the fix of a loss](remove_discards_last_copy_of_unseen_member.md), a witness treats its first sight of a member that is alone in its
  failure group as a possible disk loss. Only a report of two copies from the survivor clears it, and a stopped survivor sends none.
- **Why it stays:** without the rule, a removal can discard the last copy. A narrower rule needs a change to the model first. No fix has been tried.
- **Tests:** the script of this name. `empty_replica_knows_no_living_peer` is unchanged, so its setup can fail because of this bug.
