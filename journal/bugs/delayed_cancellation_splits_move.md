# A delayed `cancel-move` left a keyspace under two names in two shards

- **Found** by an independent tester (a model), who read `schema_change.rs`. It repeated in two runs of two, and held without the delay.
- **Symptom:** shard 0 accepted updates only to the destination, and shard 1 only to the source. Neither `schema move` nor `cancel-move` repaired that.
- **Cause:** the request names only the source, and the command sends it to the other shards once shard 0 has replied with success. Shard 0 also
  does so if no move exists. A request that is delayed therefore cancels a later move, which shard 0 may have committed.
- **Fix:** the command asks each shard for its unfinished destination. It cancels that destination by name, first in shard 0, which succeeds only once the
  destination is retired there. No later change reverts that, so neither a delay nor a replica with an old schema can mislead it.
- **Rejected:** letting the reply of shard 0 name the destination. The repetition of an interrupted command finds no move there.
- **Tests:** `shards/delayed_cancellation_splits_move`, and the model `shard_move`. Its mutant `CancellationSkipsArbiter` has this sequence.
