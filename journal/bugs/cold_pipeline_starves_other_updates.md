# A pipeline of updates to cold keys makes the wins of other connections fail

**Found by** an independent tester (a model).

**Symptom.** One connection repeated 100,000 results of cold rounds. The wins of another connection, to a key in memory, took 1 s and got
`OVERLOADED` with the reason `update_queue`, as did half of the pipeline. With the rounds in memory, the slowest win took 0.03 s, and nothing
was refused. Repeated increments of cold counters, and a NATS source that replays 150,000 results, also cause such refusals.

**Cause**, by reading. After any load, `take_retryable_sub_requests` in `crates/replica/src/updates/deferred.rs` returns every sub-request that
waits for a cold key, at most every 5 ms. `enqueue_sub_request` puts them ahead of younger ones, and their repeated validation counts toward
`MAX_BATCH_UPDATE_COUNT`. While more updates wait than fit a batch, no younger update reaches the front of the queue.

**Fix.** `LoadingSubRequests` retries about 4,096 updates at a time, in rotation, and only once everything that was queued at the previous
retry has left the queue. In one run each, the slowest win took 1.06 s before, and 0.11 s afterwards.

**Cost.** While many updates wait for cold keys, one whose key is loaded waits for its turn: at least 5 ms for every 4,096 others.

**Tests.** `cold/cold_pipeline_starves_other_updates`.
