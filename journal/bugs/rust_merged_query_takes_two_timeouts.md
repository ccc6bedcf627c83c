# A merged query of the Rust client had a second request timeout

**Found by** an independent tester (a model), in 0.4.0.

**Symptom.** Two concurrent queries took 17 s with a `request_timeout` of 10 s.

**Cause.** A query that failed in a shared request was repeated alone, with a new deadline.

**Fix.** The repetition ends at the deadline of the call, with the error of the shared request.

**Tests.** `clients/rust_merged_query_takes_two_timeouts`.
