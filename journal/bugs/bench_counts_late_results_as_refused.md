# `bench` counted late results of disputed rounds as refused

- **Symptom:** aging with `--retry` left 59 to 69 wins and results unacknowledged in each of three runs.
- **Cause:** the generator's accounting. One round in 100 has two results for slot 0. When one of them is refused and retried for seconds, the round seals with the
  other, and the retry correctly gets `SEALED`. In a reproduction, all 10 unacknowledged updates were results with that error. The server and the library were right.
- **Fix:** such a result counts as `late`, and not as refused or as a missed acknowledgement. `SEALED` for any other update is still a refusal.
- **Tests:** `only_a_disputed_result_that_gets_sealed_is_late` and `disputed_results_are_the_updates_that_share_a_slot`.
