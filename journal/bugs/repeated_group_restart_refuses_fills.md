# With the first voter's failure group down, the second restart of another group stopped rounds

- **Found by** an independent tester (a model), as a gap in [an earlier fix](group_restart_with_group_down_refuses_fills.md).
- **Symptom:** in a region of six, eu-1 and eu-4 were down, and eu-3 and eu-6 were restarted gracefully together, twice. Every replica then refused `FILL`.
- **Cause:** the first deposits passed no vote on, and only a voter left a deposit. So the second processes reserved no incarnation.
- **Fix:** every process that has caught up leaves a deposit. That of a process without a vote only reserves an incarnation, which needs no majority.
  For the same reason, a change of the voters now revokes only the votes of the deposits that a witness holds.
- **Cost:** such a stop takes one more `Close`.
- **Tests:** `availability/repeated_group_restart_refuses_fills`, `seals_resume_after_repeated_restarts_of_a_failure_group_without_votes` and the unit tests of `deposit.rs`.
