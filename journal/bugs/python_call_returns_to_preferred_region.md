# One Python call changes its region between requests, and disputes its own round

**Found by** an independent tester (a model).

**Symptom.** In a partition, the first request of a call of over 8,192 updates closes a round at us-1. The demotion of eu-1 then
ends, and the second request sends another value there. The round ends in conflict.

**Cause.** Each request of a call selects its replica anew.

**Fix.** A `Fill` whose key has acknowledged fills in an earlier request goes only to a replica that has answered an empty query
with the token of those acknowledgements. That token covers the whole store of the acknowledging replica, so also the fills of
other clients.

**Cost.** One more round trip for such a request. While no reachable replica covers the token, the `Fill` is refused.

**Tests.** `clients/python_call_returns_to_preferred_region`, and
`test_fill_of_a_later_request_is_refused_by_a_replica_that_lacks_the_earlier_fills`.
