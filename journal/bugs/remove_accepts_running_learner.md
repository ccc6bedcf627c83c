# `replica remove` removed a running learner

- **Found by** an independent tester (a model).
- **Symptom:** with one broken link between a learner and the replica that was asked, the learner was removed while it served clients.
- **Cause:** only that replica's own probes decided whether it runs.
- **Fix (version 5):** every reachable member of the region must have named it as unreachable in a probe reply of the last second. Release 0.2.0
  does not report that within a region.
- **Left:** `declare-destroyed` still relies on its operator's word and on the probes of one replica.
- **Tests:** `membership/remove_accepts_running_learner`.
