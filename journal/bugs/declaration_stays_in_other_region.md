# `declare-destroyed` kept asking a region that could not answer

- **Found** by the setup of `region_removal_accepts_loss`, which failed once.
- **Symptom:** directly after a heal, the command replied "send the request to a replica in the region of" until its timeout.
- **Cause (by reading):** it looked for a reachable member of that region only once, before the connections had returned.
- **Fix:** it looks again before each attempt, until it has found one.
- **Test:** none of its own.
