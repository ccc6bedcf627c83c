# An added replica gave the tie-breaker back to a failed group

- **Found by** an independent tester (a model).
- **Symptom:** after the addition, the restart of a second failure group stopped log truncation.
- **Cause:** the new voters were listed in order of creation. The failed first one then looked like a voter that had taken the role behind a partial cut.
- **Fix:** a [tie loser](../tie-loser.md) replaces the moving tie-breaker (version 6). It outlasts member changes, and its choice depends on no history.
- **Tests:** `membership/added_replica_returns_tie_breaker_to_failed_group`, `addition_keeps_the_tie_loser`.
