# A late update gets valid updates of other keys refused

**Found by** an independent tester (a model).

**Symptom.** While seals wait, a request with one update of a closed key had its `FILL` after a `SEAL`, or its `FEEDACK` after a
`TALLY`, of other keys refused after 3.5 s.

**Cause.** A blocked update waited for every other part of its request, and a late one takes the whole timeout.

**Fix.** A late update or an awaited ruling blocks only the updates of its own key. A part that waits at another replica still
blocks all.

**Tests.** `availability/late_update_refuses_other_keys`.
