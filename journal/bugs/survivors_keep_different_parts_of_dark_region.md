# The survivors of a dark region kept different parts of its updates

- **Found by** an independent tester (a model), by reading. Once, under overload, the survivors of a frozen region had not converged within 60 s. That
  did not repeat in 15 attempts, and left no logs, so it is a guess that this bug caused it.
- **Symptom:** digests differ, and a session that moves between the survivors gets `LAGGING`. Rounds with `survives = "region"` still seal.
  The replicas were identical 2.8 s after the region resumed. After `declare-destroyed`, they merged their states, and the session ended.
- **Cause:** one survivor is ahead in one stream of the dark region, and another in a second stream, each by more than `cache_bytes_per_region`. The
  holders' logs are unreachable, and neither snapshot dominates the other in that region, so no state delta is adopted. The script uses a partition for this.
  An overload that fills inboxes might do it too.
- **Wrong guesses:** source selection keeps asking the dark region (it costs one timeout of 2 s). A state delta that the freeze interrupts is never
  completed (the survivors converged, after 17 s on three cores).
- **Fix:** one side of a partition is a minority, which writes at most `minority_backlog_bytes`. A cache now keeps that much of another region's batches that
  finality has not passed, as checkpoints already did. The survivors converge in 2.5 and 2.8 s (two runs). The default cache is larger than that, unless a
  machine has under 2.5 GiB, so only those and small explicit settings were exposed to this sequence. A size of 0 still disables the cache.
- **Rejected:** answering the fetches from the `remote-N` files, which each checkpoint deletes.
- **Limit:** two survivors could still each lack more than a cache of a different stream, without a minority. That has [its own fix](survivors_lack_different_streams_of_dark_region.md).
- **Test:** `repair/survivors_keep_different_parts_of_dark_region`.
