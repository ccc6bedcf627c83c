# A cold finisher ranked behind a later one of its pipeline

- **Found** as the cost of [an earlier fix](move_with_race_exceeds_memory_limit.md).
- **Symptom:** one pipeline finished a cold tally and then a new key, and the new key won the race.
- **Cause:** only a load shows whether an event of a cold tally is a repetition. The key became a candidate after that load, behind the later one.
- **Fix:** a cold tally that may have finished reserves its sequence number among the candidates. No later candidate is claimed until the load
  confirms or cancels the reservation. Every origin does this, since the lowest claim of any origin counts.
- **Rejected:** loading the key before its update is validated. That orders the claims of one origin only.
- **Cost:** later finishers wait for one read. An origin that cannot read the key leaves the claims of that race to the other origins.
- **Limit:** if the update that made the reservation was a repetition, and a new event finishes the key during the same read, the key keeps
  the earlier sequence number.
- **Tests:** `wrong/cold_finisher_is_overtaken_in_pipeline` and `later_finishers_get_their_claims_after_the_load_of_a_cold_key`.
