# The survivors of a dark region keep different parts of its updates

- **Found by** an independent tester (a model), by reading. Once, under overload, the survivors of a frozen region had not converged within 60 s. That
  did not repeat in 15 attempts, and left no logs, so it is a guess that this bug caused it.
- **Symptom:** digests differ, and a session that moves between the survivors gets `LAGGING`. Rounds with `survives = "region"` still seal.
  The replicas were identical 2.8 s after the region resumed. After `declare-destroyed`, they merged their states, and the session ended.
- **Cause:** one survivor is ahead in one stream of the dark region, and another in a second stream, each by more than `cache_bytes_per_region`. The
  holders' logs are unreachable, and neither snapshot dominates the other in that region, so no state delta is adopted. The script uses a partition for this.
  An overload that fills inboxes might do it too.
- **Wrong guesses:** source selection keeps asking the dark region (it costs one timeout of 2 s). A state delta that the freeze interrupts is never
  completed (the survivors converged, after 17 s on three cores).
- **Possible fix:** two members of each region write the entries of other regions to `remote-N` files, which could answer those fetches.
- **Tests:** `repair/survivors_keep_different_parts_of_dark_region`.
