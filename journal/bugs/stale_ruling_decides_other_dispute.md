# A ruling that had outlived its results decided another dispute

- **Found by** the simulator, once it kept checking after a loss: seed 1017116, `rulings_decide_conflicts`. It was not shown on real processes.
- **Symptom:** after two lost disks, `OUTCOME` gave one of the two values of a disputed slot that no referee had ruled on.
- **Cause:** the ruling survived, and the results of its round did not. Their replay disputed another slot, and any ruling counted as the winner.
- **Fix:** a ruling that does not name every disputed slot decides nothing, and fires no event. The next ruling also names the slots of that one,
  with their undisputed values. Of two rulings the one with more slots wins, which changes nothing without a loss.
- **Cost:** the replacement needs wire version 5; before that, the round stays undecided. A cold round is loaded before its `decided` event fires.
- **Test:** `ruling_that_outlives_its_results_decides_no_other_dispute`.
