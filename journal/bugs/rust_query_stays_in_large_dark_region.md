# A Rust query never leaves a large dark region

**Found by** an independent tester (a model).

**Symptom.** A client listed six replicas of eu, and then three of us. eu was cut off. Its updates of a keyspace with `survives = "region"`
succeeded in us, but each later read of the session got `LAGGING` after 10 s. With three replicas of eu, each read took 4 to 6 s. The
Python library took 4 s for the first read of each session, with either list.

**Cause.** `Pool::find_preferred_route` in `crates/client/src/transport/pool.rs` prefers every untried, unpenalized replica of the first
region to those of the next. Each holds the query for 2 s, so five use up `request_timeout`. `REFUSAL_PENALTY` is 500 ms, and the session
does not record that it has left the region, so the next read repeats this. The concurrent requests of a connector kept enough replicas
penalized for it to deliver, but each prize with a verdict took 14 to 19 s.

**Fix.** `RegionFailover`: after three `LAGGING` replies of one region, each other region gets one attempt, and then the usual order resumes.
The session records the region that has answered, and starts its queries there for 30 s, or until one fails there. Feed reads have their own
record, because an empty page must not move other queries across a partition.

The Python library had the same fault if no earlier request had demoted the replicas. It now tries one other region after three replies. It
spends a retry on each address whose region it does not know yet, so with about 30 of those, the first such query can end after 6 s.

**Rejected.** Leaving the region for good after three attempts. A session of the second half of a split region would never reach that half.

**Cost.** The first query of each session still takes up to 6 s, and so does one every 30 s. A session can read remotely for 30 s after a heal.
In a split region, the second half is reached one attempt later for each other listed region, which can exceed `request_timeout`.

**Test.** `regions/rust_query_stays_in_large_dark_region`, `crates/client/tests/scripted/queries.rs` and
`clients/python/tests/test_shard_table.py`.
