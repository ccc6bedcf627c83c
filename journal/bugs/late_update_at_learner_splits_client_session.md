# A late update at a learner moved a client to the other side of a partition

- **Found by** an independent tester (a model), in 0.4.0.
- **Symptom:** after one update to a closed key, a client left its healthy region, and its queries got `LAGGING` until the heal.
- **Cause:** the learner timed out before its origin did, so the library got the error of a failed forward, and took the replica for failed.
- **Fix:** [the receiver of a forward replies first](learner_timeout_disputes_closed_round.md).
- **Test:** `clients/late_update_at_learner_splits_client_session`.
