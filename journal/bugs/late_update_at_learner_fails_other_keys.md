# A late update at a learner made the updates of other keys unknown

- **Found by** an independent tester (a model), in 0.4.0.
- **Symptom:** while seals waited, a committed win got `UNKNOWN` if its pipeline had a late score. Several late scores each took a whole timeout.
- **Cause:** the learner timed out before its origin did. Its error did not say that seals wait, so the connection marked no later update as overdue.
- **Fix:** [the receiver of a forward replies first](learner_timeout_disputes_closed_round.md).
- **Test:** `availability/late_update_at_learner_fails_other_keys`.
