# Merged Rust queries exceeded the reply limit

**Found by** an independent tester (a model).

**Symptom.** Of 600 concurrent `get_outcome` calls on an idle cluster, 353 failed with `OVERLOADED`.

**Cause.** The library merged them into a request whose reply exceeded 16 MiB, and repeated no item for that error.

**Fix.** That of [rust_merged_query_fails_with_neighbor](rust_merged_query_fails_with_neighbor.md).

**Cost.** The same.

**Tests.** `clients/rust_merged_queries_overloaded`, and the scripted test named there.
