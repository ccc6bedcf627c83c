# A restored move that one shard had not begun blocked the replay

**Found by** an independent tester (a model), at `75b4de3f`.

**Cause.** Shard 0 refused updates until the move was repeated, and the other shard rejected a new move until `accept-loss`.

**Fix.** The restore appends the `BeginMove` of any shard to the catalog of each snapshot that lacks it. The destination then inherits the finality of its source, as in a shard that had begun the move. Beginning it later, during the hold, would make final keys pending and open to the replay, and a cancellation would use up the destination's name.

If a shard still rejects the repetition of a move that shard 0 has begun, as in a cluster that 0.4.0 has restored, the command cancels the move everywhere. The source then accepts the replay.

**Test.** `shards/restored_move_of_one_shard_refuses_replay`.
