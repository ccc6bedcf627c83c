# `schema move` got `ERR` across a cut, and the move happened

**Found by** an independent tester (a model), at `75b4de3f`.

**Cause.** A check of the memory or the keys can fail although an earlier attempt passed it, and the replica lacked that attempt's proposal.

**Fix.** Those rejections wait for the barrier, which brings every proposal. Until then, the error is `UNKNOWN`, with the reason and the missing replicas.

**Test.** `schema/move_across_cut_is_rejected_but_happens`.
