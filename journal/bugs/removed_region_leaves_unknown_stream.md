# A token named a stream that left with its region

- **Found by** the simulator, as seed 22051078 of release 0.3.0 (`session_not_served`).
- **Symptom:** after `remove-region`, a session got `LAGGING` for good, although no update was lost.
- **Cause:** a member can open a stream until it learns of `FinishDrain`. The removal waits only for the streams that the survivors know. A session that read
  at such a member had the stream's heartbeats in its token.
- **Fix:** an unknown stream of a drained member counts as covered at a replica that has the frontier of the drain, and no open stream of those members. That
  frontier has every update that the stream can imply, and the closed streams hold no final answer back.
- **Rejected:** a second barrier before the removal. The command would then need every member of the region once more.
- **Tests:** `session_that_names_an_unknown_stream_of_a_removed_region_is_served` in the simulator.
