# A restarted source ships a whole key (open)

**Found by** the project itself, as what an earlier fix left.

**Symptom.** After one new member in each of 20 large sets, a heal shipped 191 MiB instead of 0.2, if the sources had checkpointed
and restarted meanwhile. An evicted key is alike.

**Cause.** The epochs of the parts of a value, which [one_member_ships_whole_key](one_member_ships_whole_key.md) added, are only
in memory.

**Fix.** None was tried. It needs those epochs in the checkpoint and the cold files, and so a new storage version.

**Tests.** `repair/restarted_source_ships_whole_key`, which is expected to fail.
