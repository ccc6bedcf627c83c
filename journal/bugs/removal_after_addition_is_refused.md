# `replica remove` refused a member that stopped directly after an addition

- **Found** by the setup of `empty_replica_knows_no_living_peer`, in about one run of four.
- **Symptom:** the removal failed with "eu-2 may have the last copy", although no disk was lost.
- **Cause:** since [the fix of a loss](remove_discards_last_copy_of_unseen_member.md), a witness treats its first sight of a member that is alone in its
  failure group as a possible disk loss. Only a report of two copies from the survivor cleared it, and a stopped survivor sends none.
- **Fix:** a removal that such a loss blocks asks the replica that may have lost its log. The loss is void if its running process has copied the survivor's log.
- **Rejected:** trusting members that are older than the witness, since an old member can start late. A stored record of the copy, which a rollback can restore.
- **Limit:** the refusal remains before wire version 7, and if that replica has restarted since the survivor stopped.
- **Tests:** the script of this name, `member_that_stops_before_the_start_of_an_added_witness_is_removed`, and the model `first_sighting`.
