# One FILL exempted its request from the batch limit

**Found by** an independent tester (a model).

**Symptom.** A request of 65,000 updates to a keyspace with 300 triggers, and one unrelated `FILL`, stopped every replica for 12
to 15 s. The store reached 1,433 MB under a limit of 150 MB.

**Cause.** `limit_next_batch` did not divide a request in which any update could close a key, because the rest moved to the end of
the queue and lost its order.

**Fix.** Every request is divided. A later update is blocked behind the first portion if its key occurs there and has an
order-sensitive update. All others move to the end of the queue as before, so one closed key in the first portion does not make
them wait for finality. The updates of a round up to its last `ConcurrentFill` stay in one batch, or the round would seal instead
of ending in conflict.

The test for a negligible rest now uses its cost, not its length. Before, a cheap prefix let a shorter but far costlier rest into
the batch.

**Cost.** A large request with a `SEAL` or `FILL` takes several commits, and its rest can be shed with `OVERLOADED` like that of
any other.

**Tests.** `limits/one_fill_lifts_the_batch_limit` and `divided_request_keeps_the_order_of_each_key`.
