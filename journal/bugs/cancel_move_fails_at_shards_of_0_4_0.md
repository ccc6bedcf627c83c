# The new `schema cancel-move` failed at the shards of release 0.4.0

**Found by** a tester (a model), at `61ad47b0`.

**Cause.** It always sent two requests that this release does not know, so an interrupted move kept refusing updates.

**Fix.** It sends `CancelMove`, to shard 0 first, unless the replicas support wire version 7.

**Test.** `upgrade/cancel_move_fails_at_shards_of_0_4_0`.
