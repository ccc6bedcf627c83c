# Replicas with different damaged blocks all discarded their state

- **Found by** an independent tester (a model).
- **Symptom:** each of three replicas had one flipped bit, in different keys. At the heal of a partition all deleted their files, served an
  empty store, and sealed a final round again with another value.
- **Cause:** `can_discard_state` trusted the last status of each peer, and a damaged peer still reported two copies. The start then deleted the
  checkpoint and the other cold files, kept its log ID, and kept its vote on the genesis stream.
- **Fix:**
  - A damaged replica stops reporting two copies, and answers no audit. It discards its state only once every other member of its region has
    reported two copies in reply to a later probe. Of two damaged replicas, the later one therefore always sees the earlier one.
  - Nothing damaged is deleted. Files are renamed to `quarantine.NUMBER.NAME`, and stay until the replica has caught up and checkpointed, its
    old streams are closed without an unaccepted loss, and every member of its region reports two copies.
  - A start that finds damage draws a new log ID, and gives up its vote on the genesis stream.
- **Cost:** a repair needs room for the quarantined files and their replacements. Two damaged replicas of a region wait for an operator.
- **Tests:** `cold/cold_damage_discards_all_copies`, `replicas_that_find_damage_together_keep_their_files`,
  `corrupt_checkpoint_stays_in_quarantine_until_the_region_is_repaired`.
