# An added replica paid a disputed round

- **Found by** an independent tester (a model), from simulator seed 305161.
- **Symptom:** after two failure groups were destroyed and replaced, the new replicas delivered the `sealed` event of a round that
  was final in conflict. Both of its results had survived.
- **Cause:** the forced `Close` discarded the batch that had admitted a surviving stream, so no replica counted that stream. A replica
  that replayed the logs passed the round's close timestamp before it had the second result, and an event stays once it has fired.
- **Fix:** each forced promise lists the streams of the region that its voter knows. A lossy `Close`, and a forced one of a genesis
  stream, admits them all with its own bounds, which are at most those of any lost admission. Closed and counted streams are
  included: another replica may not have applied them, and a later admission has higher bounds.
- **Cost:** it needs wire version 5 (`Reply::ForcedPromise`, `Close::admitted`). Such a `Close` stays in the stream table for good, with
  64 bytes for each stream that the region had not forgotten. Seals wait until the admitted streams are closed or current.
- Such a `Close` also admits each added region that has started: `lossy_close_counts_an_added_region_whose_admission_is_lost`.
- A ballot that met an accepted value was [fixed later](accepted_close_omits_surviving_streams.md).
- **Tests:** `tests/faults/recovery/added_replica_pays_disputed_round.py`, `lossy_close_admits_the_surviving_streams`,
  `second_genesis_close_admits_the_surviving_streams`, and in the sealing model
  `seal_waits_for_a_surviving_stream_whose_admission_is_lost`, whose loss follows the seal.
