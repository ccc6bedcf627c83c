# A move and a seal voided each other's catalog versions

- **Found by** seed 1193007344, as a `hang` of `move_stalled`. It was the only hang in 30,000 schedules.
- **Symptom:** after a flapping cut of one region, a move and a keyspace seal were both still in progress after 142 s, and over 100 versions were `Void`.
- **Cause:** the first member runs both, in two tasks. With a spanning catalog, each first waits for a check key of its own. The two keys became final
  together, so `FinishSeal` and `FinishMove` disputed every version. The random delay before a retry is shorter than that wait. The outage played no part.
- **Fix:** a task withdraws a proposal that still waits for its check key if the other task has one.
- **Tests:** `seal_and_move_that_are_due_together_do_not_dispute_versions`, which needs one more version without the fix. The seed passed with only this change
  on the code that had shown the hang. `move_finishes_after_the_flapping_outage_of_a_site` still runs it.
