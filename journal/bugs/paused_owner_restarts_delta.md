# A pause of one owner restarted the delta of its region

**Found by** an independent tester (a model).

**Symptom.** After a pause of 2 s, the region abandoned a nearly complete delta, and downloaded 600 MiB for 300.

**Cause.** The window advanced past the paused owner's groups, and the source discarded them unsent.

**Fix.** That of [state_delta_livelock](state_delta_livelock.md): the share stops at the end of its range, and other owners fetch the missing groups
1 s later.

**Cost.** None beyond that.

**Tests.** `repair/paused_owner_restarts_delta` (303 MiB for 300).
