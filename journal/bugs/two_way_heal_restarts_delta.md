# A heal after writes on both sides downloaded three times the changes

**Found by** an independent tester (a model).

**Symptom.** With 250 MiB written on each side and `inbox_bytes` of 64 MiB, every receiver abandoned its delta, and downloaded 750 MiB.

**Cause.** An owner that scans for the other region forwards requests late. The source had by then discarded those groups, as in
[state_delta_livelock](state_delta_livelock.md). The second delta also had the keys that its source had installed meanwhile.

**Fix.** That of `state_delta_livelock`. A second delta, if one is needed, still repeats the requester's own keys.

**Cost.** None beyond that.

**Why its script can take over 10 s.** In one traced run of 13.9 s, at a load average of about 120, the offer took 0.2 s and the download 2.9 s, with no repetition.
The installation took 9.2 to 10.0 s. Its 250 MiB exceed the memory limit of 128 MiB, so it runs at the rate of eviction, which writes and syncs one batch of 2.8 MiB at a time, on
low-priority threads.

**Tests.** `repair/two_way_heal_restarts_delta` (254 MiB for 250).
