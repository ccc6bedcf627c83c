# With the first voter's failure group down, the restart of another group stopped log truncation

- **Found by** an independent tester (a model), as a gap in [an earlier fix](group_restart_with_group_down_refuses_fills.md).
- **Symptom:** in a region of six, eu-1 and eu-4 were down, and eu-3 and eu-6 were restarted together. Updates were refused once the log was full.
- **Cause:** a restarted replica votes once it has caught up with a majority of its peers. Its three reachable peers had exactly half of the votes, and eu-1
  broke the tie. The rule is right: eu-1, eu-4 and an earlier process of eu-3 may have truncated without any of the three.
- **Fix:** once the failure group of the first voter has been unreachable for 1 s, and a restart would cause such a tie, the first available member makes itself
  the first voter. That is an ordinary change of the voters, so no rule of truncation changes. It covers crashes too. The tie-breaker does not move back until the members change.
  The catalog used to sort the voters of a change by creation, and now keeps the first one first. The mutation `catalog_reorders_first_voter` removes that.
- **Cost:** two catalog changes and up to one checkpoint, only where a tie is possible, as with failure groups of two. A failure between the two changes leaves
  a majority needing both tie-breakers until four of six voters run.
- **Later:** a [pledge](restart_with_group_down_in_region_cut_fills_log.md) covers a restart before the move has finished, or while another region is unreachable.
- **Tests:** `availability/group_restart_with_group_down_fills_log`, `logs_are_truncated_after_a_second_failure_group_has_crashed_while_that_of_the_first_voter_is_down`,
  `first_voter_changes_only_if_a_restart_would_cause_a_tie` and the model check `moved_tie_breaker_makes_no_second_majority`.
