# A restarted minority counts the writes from before the cut

**Found by** an independent tester (a model), in release 0.4.0. It is open, and no fix has been attempted. The script of this name shows it.

- **Symptom:** A replica refuses updates with `minority_backlog`, although its side has written nothing during the cut.
- **Promise:** G15, B1.
- **Trigger:** The origins are cut off from a majority of learners, and one restarts with over 40 MiB of log. The settings are the defaults.
- **Runs:** 3 of 3 fail. With `CONTROL=1`, 0 of 2.
- **Cause:** `count_minority_bytes` (replication/src/replicator/timers.rs) takes the time of the cut from the streams of unreachable members. Learners
  have none, so it is 0.
- **Other places:** `repair/large_minority_exceeds_limit_after_restart` is the opposite error of that estimate.
- **Fix (a guess):** Store the baseline, and exchange it with the peers.
