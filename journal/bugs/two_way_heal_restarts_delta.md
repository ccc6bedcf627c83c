# A heal after writes on both sides downloaded three times the changes

**Found by** an independent tester (a model).

**Symptom.** With 250 MiB written on each side and `inbox_bytes` of 64 MiB, every receiver abandoned its delta, and downloaded 750 MiB.

**Cause.** An owner that scans for the other region forwards requests late. The source had by then discarded those groups, as in
[state_delta_livelock](state_delta_livelock.md). The second delta also had the keys that its source had installed meanwhile.

**Fix.** That of `state_delta_livelock`. A second delta, if one is needed, still repeats the requester's own keys.

**Cost.** None beyond that.

**Tests.** `hang/two_way_heal_restarts_delta` (254 MiB for 250).
