# A move did not finish after a flapping outage of a region

- **Found by** seed 1193007344, as a `hang` of `move_stalled`. It was the only hang in 30,000 schedules.
- **Symptom:** after a flapping cut of one region with a restart, a move to a keyspace with `survives = "region"` was still in progress after 142 s.
  Every replica replied `UNKNOWN` to the repeated request, and the source refused updates. No safety check failed.
- **Cause:** not diagnosed. Two other spanning schedules had moves of 28 and 40 s, which may be related.
- **Fix:** none. Whether `schema cancel-move` or a restart ends it is not tested.
- **Test:** `move_finishes_after_the_flapping_outage_of_a_site` is expected to fail.
