# The tie-breaker alternated during a partial cut

- **Found by** an independent tester (a model), in the fix of [group_restart_with_group_down_fills_log](group_restart_with_group_down_fills_log.md).
- **Symptom:** two failure groups are cut from each other, and the third reaches both. The catalog got 24 versions in 20 s.
- **Cause:** each side had a majority and found the first voter unreachable, so each took that role back after 1 s.
- **Fix:** a replica does not take the role from a voter that got it while unreachable, until it has reached that voter.
- **Cost:** if that voter's group fails before the heal, the role stays with it.
- **Tests:** `membership/tie_breaker_alternates_in_partial_cut`.
