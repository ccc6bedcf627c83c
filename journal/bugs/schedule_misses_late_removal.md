# A schedule waits for a replica whose removal takes effect late

- **Found by** the simulator, as seed 10173 at `49af088f`, which was one of 323 schedules with a `Removal` round.
- **Symptom:** `not_converged`. The replica that differs is the one that the others have removed.
- **Cause, from the trace:** the fault phase ended with the restart of the coordinator, which had the confirmation of the removal on disk. `run_removal_round` decided at that instant that no replica had
  removed the leaver, and kept it. The removal took effect directly afterwards. A real leaver stops at its next handshake, which the simulator does not model.
- **Fix, in the simulator only.** The round lets the replicas run for 2 s before it decides. The seed then passes. The product is unchanged, so there is no cost. No other test shows it.
