# A cold finisher ranked behind a later one of its pipeline

- **Found** as the cost of [an earlier fix](move_with_race_exceeds_memory_limit.md).
- **Symptom:** one pipeline finished a cold tally and then a new key, and the new key won the race.
- **Cause:** only a load shows whether an event of a cold tally is a repetition. The key became a candidate after that load, behind the later one.
- **Fix:** a cold tally that may have finished reserves its sequence number among the candidates. No later candidate is claimed until the load
  confirms or cancels the reservation. Every origin does this, since the lowest claim of any origin counts.
- **Rejected:** loading the key before its update is validated. That orders the claims of one origin only.
- **Cost:** later finishers wait for one read. An origin that cannot read the key leaves the claims of that race to the other origins.
- **A first version** kept one reservation for each key. An independent tester (a model) showed that a repeated event then put the key ahead of one that
  finished before its next new event. Each reservation now has the events that were in memory, and the load selects the first that meets the condition.
- **Tests:** `races/cold_finisher_is_overtaken_in_pipeline`, `races/repeated_event_reserves_race_position` and `later_finishers_get_their_claims_after_the_load_of_a_cold_key`.
