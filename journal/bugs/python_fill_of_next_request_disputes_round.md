# A late `Fill` in the next request of one Python call was retried elsewhere

**Found by** an independent tester (a model).

**Symptom.** In a partition, a call closed a round, and had another value for it 8,190 updates later. The round ended in conflict.

**Cause.** The fix of [retry_disputes_round_that_others_began](retry_disputes_round_that_others_began.md) saw only the fills of
the current request.

**Fix.** It also sees those of the call's earlier requests. A later request can still start at another replica, if the first has
failed in between.

**Tests.** `clients/python_fill_of_next_request_disputes_round`.
