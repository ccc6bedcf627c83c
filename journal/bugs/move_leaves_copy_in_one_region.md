# A move left its copy on disk in one region

- **Found by** an independent tester (a model).
- **Symptom:** after a move, a power loss and the destruction of the first member's region, the other region had 0 of the 100
  keys that it had acknowledged.
- **Cause:** the copy was logged only on the first member's stream. `FinishMove` was logged everywhere, and made each start skip
  the source's keys.
- **Fix:** `FinishMove` waits until two failure groups of every region have checkpointed the copy (`CheckpointBarrier`). The
  request is `RequestStreams` with a check that names no group.
- **Cost:** in a cluster of several regions, both keyspaces refuse updates for one checkpoint longer, and the members checkpoint
  at the same time. A replica of 0.2.0 answers without a checkpoint.
- **Tests:** `tests/faults/schema/move_leaves_copy_in_one_region.py`, `moved_keys_survive_the_loss_of_the_region_that_copied_them`
  in the simulator.
