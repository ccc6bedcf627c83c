# Replicas gave one race position to different keys

- **Found by** the simulator (seed 305161), and shown on real processes by an independent tester (a model).
- **Symptom:** after two disks were destroyed, converged replicas numbered two winners differently, with equal digests and no alarm.
- **Cause:** the admission of a surviving stream was lost, so the watermark passed its claim. `ProposalTable` numbers keys in the order
  of decision, and keeps the number when a lower claim arrives. A checkpoint has only the claims, so a restart numbered them by timestamp.
- **Fix and cost:** those of the [disputed round](added_replica_pays_disputed_round.md). Storing the positions would have hidden only this symptom.
- **Tests:** `tests/faults/recovery/race_positions_differ_between_replicas.py`, `second_genesis_close_admits_the_surviving_streams`.
