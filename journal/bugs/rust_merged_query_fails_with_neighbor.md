# A Rust query failed with the one that shared its request

**Found by** an independent tester (a model).

**Symptom.** A decided query returned `UNKNOWN` after 10 s, because the library had merged it with one that kept getting
`LAGGING`.

**Cause.** The library repeated the whole request while any item was `LAGGING`, and returned only the last attempt's result.

**Fix.** A shared request ends with its first answers. Each call that got a transient error repeats its query alone.

**Cost.** Such a call has a second request timeout. The others still wait up to 2 s, for which the replica holds the shared
request.

**Tests.** `clients/rust_merged_query_fails_with_neighbor` and `only_the_failed_query_of_a_shared_request_is_repeated`.
