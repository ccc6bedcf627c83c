# Open: a move waits while two replicas have damaged cold files

- **Found** in the review that led to [the fix of the digest](digest_waits_for_damaged_cold_block.md).
- **Symptom:** the first member and another have a damaged block of the source. The move never ends, and the keyspace refuses updates until `schema cancel-move`.
- **Cause:** only the first member copies. It repairs itself only while no other replica of its region is damaged.
- **Rejected:** letting an intact member copy. The source is retired once two failure groups have checkpointed the copy, and a damaged replica's
  checkpoint is no copy, so a region of three would wait there instead. Letting one of two damaged replicas discard its state
  [lost data](cold_damage_discards_all_copies.md).
- **Test:** `schema/move_waits_for_two_damaged_replicas`, which is expected to fail.
