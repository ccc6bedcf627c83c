# A restart reopened a finished move

- **Found by** an independent tester (a model).
- **Symptom:** a region that restarted while another was down refused updates and feeds of the destination.
- **Cause:** the destination opens once global finality passes `copy_timestamp`. Other regions' heartbeats are in memory only,
  so finality fell at the restart.
- **Fix:** the first member proposes `Void` until finality has passed the copy, and the checkpoints before `FinishMove` cover
  that frontier.
- **Cost:** one more catalog change for each move. Such a restart can still defer the end of a restore's hold, a keyspace seal
  and the activation of a group again, until the other region returns.
- **Tests:** `tests/faults/schema/restart_reopens_finished_move.py`, `moved_keys_survive_the_loss_of_the_region_that_copied_them`
  in the simulator.
