# A sealed keyspace blocks the removal of its home region

**Found by** an independent tester (a model), at `a5dcd6eb`.

**Symptom.** `remove-region` asks for `schema move` or `schema retire`, and the move is refused because the keyspace is sealed. Only the deletion of
its final values remains. If that region is destroyed instead, no later backup can be restored on the remaining regions.

**Cause.** `crates/schema/src/key_move.rs` rejects a sealed source. The check of `remove-region`, and `BackupHeader::derive_genesis`, require the
home of every keyspace that is not retired.

**Test.** `membership/sealed_keyspace_blocks_region_removal`.
