# A Rust retry joined the tokens of two shards

**Found by** an independent tester (a model), in 0.4.0.

**Symptom.** The retries of a batch with a late fill in each of two shards were refused forever, although both rounds were final.

**Cause.** A shard without its own part of `required_token` took the first part, which is meant for the retry of another cluster's updates. Its reply
was then joined into that part.

**Fix.** Each shard's batch gets no part of another shard of this cluster.

**Tests.** `shards/rust_retry_joins_tokens_of_two_shards`.
