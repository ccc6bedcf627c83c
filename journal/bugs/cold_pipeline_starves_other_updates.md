# A pipeline of updates to cold keys makes the wins of other connections fail

**Found by** an independent tester (a model).

**Symptom.** One connection repeated 100,000 results of cold rounds. The wins of another connection, to a key in memory, took 1 s and got
`OVERLOADED` with the reason `update_queue`, as did half of the pipeline. With the rounds in memory, the slowest win took 0.03 s, and nothing
was refused. Repeated increments of cold counters, and a NATS source that replays 150,000 results, also cause such refusals.

**Cause**, by reading. After any load, `take_retryable_sub_requests` in `crates/replica/src/updates/deferred.rs` returns every sub-request that
waits for a cold key, at most every 5 ms. `enqueue_sub_request` puts them ahead of younger ones, and their repeated validation counts toward
`MAX_BATCH_UPDATE_COUNT`. While more updates wait than fit a batch, no younger update reaches the front of the queue.

**Tests.** `cold/cold_pipeline_starves_other_updates`.
