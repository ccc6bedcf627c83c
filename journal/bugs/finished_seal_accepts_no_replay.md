# A keyspace accepted no replay once the end of its seal, move or rekeying was proposed

**Found by** a review of the code (a model).

**Symptom.** A replica lagged while a `schema seal` ended, and the other two then lost their disks. It refused the replay of an acknowledged
`MAX 99`, and the key became final with 10. The simulator showed the same refusal after a move in a single region.

**Cause.** The barrier makes only its proposer apply every update. A lagging member reports at once, and logs the change without the updates
that it relies on. No later rule can accept the replay: the seal may have given final answers at a replica that is cut off.

**Fix.** `FinishSeal`, `FinishRekeying` and `FinishMove` are proposed only once two failure groups of every region, and three in all, have
checkpointed those updates. Until then, a loss reopens the keyspace for its replay. The members start such a checkpoint at once.

A move used to propose `Void` before its checkpoints, to advance finality, and that already ended the replay. It now fills another catalog key.

A retirement needs no checkpoint: its proposer has every update, and has found every event acknowledged. It had
[another gap](retirement_precedes_lossy_close.md).

**Rejected.** A checkpoint at every member. One member that stops after its report, or cannot write a checkpoint, would then block seals in
any cluster. Now it does so only if it is a whole failure group of a single region of three.

**Cost.** A seal, a rekeying and a move in a single region refuse updates for one checkpoint longer, which grows with the data in memory.
A replica of release 0.4.0 starts its checkpoint after 1 to 2 s.

**Limit.** If all of those checkpoints are lost, and the survivors still lag, the keyspace accepts no replay. The tests
`seal_accepts_the_replay_of_an_update_that_only_a_lagging_survivor_lacked` and `move_accepts_..` of the same name show that, and are expected to fail.

**Second attempt.** [The patch](../../experiments/final_change_waits_for_all_checkpoints.patch) waits for a checkpoint at every member after all, for seals and moves. Both tests and the model then hold.
The objection above is weaker than it seemed: a member with a full disk already blocks the barrier. But a lagging member then delays every seal and move, and three simulator tests
need one to finish meanwhile: `seal_whose_updates_are_lost_waits_until_the_loss_is_accepted`, `backup_waits_for_the_copy_of_a_move_that_finishes_after_its_peers_have_reported` and
`retry_at_the_destination_of_a_move_counts_once_while_its_first_attempt_is_in_a_bulk_backlog`. They need equally strict replacements first. The fault scripts have not run with the patch.

**Tests.** `recovery/finished_seal_accepts_no_replay`, `final_changes.rs` in the simulator, the model `final_change`, and two mutations.
