# The simulator kept a final answer whose `Close` was lost

- **Found by** the simulator, as seed 20030914 at `d0034f9` (`outcomes_include_acknowledged`).
- **Symptom:** a set was final at one replica. That disk and another were wiped, and the survivor accepted a further member before `accept-loss`.
- **Cause:** the key had become final through a `Close` that only the lost disks had. To the survivor it was closed but not final, so it
  accepted replays, as the guarantees say. The checker drops an answer that rests on a lost entry, but took the closes from the reply's token, which omits retired streams.
- **Fix:** the checker records every `Close` that the answering replica had applied. The product is unchanged.
- **Tests:** that seed passes at `d0034f9` with the change.
