# A sealed keyspace blocks the removal of its home region

**Found by** an independent tester (a model), at `a5dcd6eb`.

**Symptom.** `remove-region` asks for `schema move` or `schema retire`, and the move is refused because the keyspace is sealed. Only the deletion of
its final values remains. If that region is destroyed instead, no later backup can be restored on the remaining regions.

**Cause.** `crates/schema/src/key_move.rs` rejects a sealed source. The check of `remove-region`, and `BackupHeader::derive_genesis`, require the
home of every keyspace that is not retired.

**Fix.** A sealed keyspace needs its home only for rulings and claims. `remove-region` waits until those are decided, searches the keyspace for a
disputed round without a ruling, and otherwise proceeds. A restore accepts a topology without that home, and the keyspace then follows global
finality. A schema file may still name the removed home of an existing keyspace.

**Rejected.** Moving a sealed keyspace: its keys would be open or pending in the destination until a second seal.

**Cost.** The search reads every key of a sealed `slots` keyspace. A repeated request resumes it. After a
restore without the home, a round that had no ruling accepts none.

**Tests.** `membership/sealed_keyspace_blocks_region_removal` and `membership/sealed_keyspace_outlives_its_home`.
