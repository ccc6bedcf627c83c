# One Python call changes its region between requests, and disputes its own round (open)

**Found by** an independent tester (a model).

**Symptom.** In a partition, the first request of a call of over 8,192 updates closes a round at us-1. The demotion of eu-1 then
ends, and the second request sends another value there. The round ends in conflict.

**Cause.** Each request of a call selects its replica anew.

**Fix.** None has been tried. A request with a later `Fill` of a key could stay at the replica that acknowledged the earlier ones.

**Tests.** `wrong/python_call_returns_to_preferred_region`, which is expected to fail.
