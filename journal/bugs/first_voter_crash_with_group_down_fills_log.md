# With a failure group down, a crash of the first voter stopped log truncation

- **Found by** an independent tester (a model).
- **Symptom:** in a region of six, updates were refused once the log was full.
- **Cause:** its three reachable peers had half of the votes, without the tie-breaker.
- **Fix:** a voter of the failed group becomes the [tie loser](../tie-loser.md) (version 6).
- **Tests:** `availability/first_voter_crash_with_group_down_fills_log`, `logs_are_truncated_after_the_crash_of_any_voter_while_two_are_down`.
