# A restarted source shipped a whole key

**Found by** the project itself, as what an earlier fix left.

**Symptom.** After one new member in each of 20 large sets, a heal shipped 191 MiB instead of 0.2, if the sources had checkpointed
and restarted meanwhile. An evicted key is alike.

**Cause.** The epochs of the parts of a value, which [one_member_ships_whole_key](one_member_ships_whole_key.md) added, were only
in memory.

**Fix.** Each record of a checkpoint already had a stamp, so no new storage version was needed, although the first analysis had assumed one. A checkpoint now
writes a large set, map or tally in up to eight passes, each for a range of stamps, oldest first. A piece carries the newest stamp written so far, and the
start joins it under that stamp. The same heal ships 0.3 MiB.

- A leaf counts with the least stamp on its path. By its own stamp, a leaf without one below an old branch would have been in no pass.
- Only the last pass has the close timestamp, since closing a key may be its last change.
- Loading a piece never lowers the stamp of its key, so another order of chunks only makes a delta larger.

One pass in the order of hashes, with the newest stamp of each piece, was not built: 1,000 changed members would ship all of a set of 10 MB.

**What remains.** A cold record has one stamp, so a key that was evicted since its change is shipped whole. After a restart, so is a changed `record`,
and the value of a changed member of a map.

**Tests.** `repair/restarted_source_ships_whole_key`, `stamped_snapshot_preserves_which_parts_of_large_values_changed`.
