# A restore amid a move refused the replay

- **Found by** an independent tester (a model).
- **Symptom:** source and destination replied `REFUSED` until `accept-loss`. The replay after it sealed a disputed round with
  one side's value.
- **Cause:** `KeyMover` waited for the end of the hold, because the destination had watermark 0 in it.
- **Fix:** a restore gives an unfinished destination the watermark of its source, and the move finishes during the hold.
  Cancelling it would have retired the name that applications already use.
- **Cost:** a cluster that 0.2.0 restored amid a move needs `schema cancel-move`, as the error of `schema move` says. The script
  now detects the move by a refused update, since `FILLED` of a destination waits for the copy.
- **Tests:** `tests/faults/backup/restore_during_move_refuses_replay.py`,
  `restored_cluster_finishes_a_move_and_accepts_the_replay` in the simulator.
