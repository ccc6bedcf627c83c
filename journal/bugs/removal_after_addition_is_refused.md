# `replica remove` refused a member that stopped directly after an addition

- **Found** by the setup of `empty_replica_knows_no_living_peer`, in about one run of four.
- **Symptom:** the removal failed with "eu-2 may have the last copy", although no disk was lost.
- **Cause:** since [the fix of a loss](remove_discards_last_copy_of_unseen_member.md), a witness treats its first sight of a member that is alone in its
  failure group as a possible disk loss. Only a report of two copies from the survivor cleared it, and a stopped survivor sends none.
- **Fix:** a removal that such a loss blocks asks the replica that may have lost its log. The loss is void if its running process has copied the survivor's log.
- **Rejected:** trusting members that are older than the witness, since an old member can start late. A stored record of the copy, which a rollback can restore.
- **Second fix:** the refusal remained if that replica had restarted since the survivor stopped. The removal now asks every member of the region. The loss is also void if an older member
  knows the running process, and suspects no loss of it. That member would have had the same suspicion at its own first sight, so it has seen every loss since the survivor last had two copies.
  This costs one more field in the report.
- **Limit:** the refusal remains under wire version 6. Its reports do not tell a first sight from a real loss, nor name the process that a member has seen, and no message can be added to it.
  Accepting them could discard a last copy. Start the stopped replica again, or activate version 7 first.
- **Tests:** the script of this name, `member_that_stops_before_the_start_of_an_added_witness_is_removed`,
  `member_that_stops_before_an_addition_is_removed_after_restarts_but_not_after_a_disk_loss`, and the model `first_sighting`.
