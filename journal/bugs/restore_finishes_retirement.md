# A restored cluster deleted a keyspace with an unpaid prize

- **Found by** an independent tester (a model).
- **Symptom:** a backup had a begun `schema retire`. The restored cluster finished it before the replay, which got `RETIRED`.
- **Cause:** `plan_retirements` did not test `is_finality_held`, and a retiring keyspace refuses every update.
- **Fix:** while finality is held, the first member cancels each retirement, and `schema retire` of a keyspace with groups needs
  `--discard-events`.
- **Cost:** the operator repeats the retirement after `accept-loss`.
- **Tests:** `tests/faults/backup/restore_finishes_retirement.py`, `restored_cluster_cancels_a_retirement_and_accepts_the_replay`
  in the simulator.
