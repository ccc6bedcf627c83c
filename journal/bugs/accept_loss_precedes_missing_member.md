# `accept-loss` ended a replay that had never been possible

- **Found** by a review of the code (a model).
- **Symptom:** a member was missing, so the lost streams could not close, and closed keys accepted no replay. If that member started while the command
  ran or waited at its prompt, the streams closed and were accepted at once.
- **Cause:** the status named those streams in its loss IDs, and the request waited for up to 4 s.
- **Fix:** while a `Close` waits for a member, the IDs name only closed streams, and the request fails without waiting.
- **Cost:** a command that starts while a member is still unreachable fails, and must be repeated.
- **Test:** `acceptance_that_precedes_the_start_of_a_missing_member_ends_no_replay`.
