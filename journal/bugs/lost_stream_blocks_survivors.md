# Survivors waited forever for a stream that only the lost disks knew (K23)

- **Found by** the simulator, which counted it as `stall.lost_retired_stream` and `stall.lost_stream_of_activation`. Four of 3,876
  schedules with a double loss reached the first.
- **Symptom:** after `accept-loss`, seals or a change of the schema never finished.
- **Cause:** a surviving batch retired a stream, or an activation named one, of which no member had a descriptor. Nobody could close it.
- **Fix:** a replica that has waited 1 s for an unknown stream asks the probed members of its region, and then every member twice. If
  none knows it, and none has restarted in between, it applies a lossy `Close` of length 0. Every replica would build the
  same one, so it needs no ballot. The dependency is thus met, not skipped, and session tokens stay valid.
- **Cost:** it needs wire version 5, and every member. It raises `logs_lost`, perhaps after an earlier `accept-loss`.
- **Tests:** `batch_that_retires_a_lost_stream_is_applied`, `keyspace_seal_that_names_a_lost_stream_takes_effect`.
