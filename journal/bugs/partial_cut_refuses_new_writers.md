# A partial cut refuses the increments of new writers

- **Found by** a recorded history with spanning members and outages.
- **Symptom:** while eu and ap were cut apart and both reached us, a new writer of eu got `writer_unavailable` for a counter with `survives = "region"`, for the whole 20 s of retries.
- **Cause:** that writer was owned by the spanning member of ap, which eu could not reach.
- **Fix:** none yet.
- **Tests:** `regions/partial_cut_refuses_new_writers`, which failed in 3 of 7 runs.
