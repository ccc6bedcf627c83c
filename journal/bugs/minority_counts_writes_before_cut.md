# The limit of a minority counted writes from before the cut

- **Found by** an independent tester (a model), as a regression of [the fix for restarts](minority_limit_resets_on_restart.md).
- **Symptom:** a cut separated all origins from a majority of learners, and they refused the next update.
- **Cause:** the time of the cut was estimated from the streams of the unreachable members, and learners have none.
- **Fix:** only a process that has never reached a majority uses that estimate.
- **Left:** a process that restarts during such a cut counts its whole log, and can refuse early.
- **Tests:** `repair/minority_counts_writes_before_cut`.
