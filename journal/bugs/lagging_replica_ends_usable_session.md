# A replica that was only behind told a usable session to start anew

- **Found by** `tests/promise_check` with a destroyed region and outages, seed 206 at `8f6588f0`, as rule G18. The script repeated it in two runs of two.
- **Symptom:** a query of a keyspace with `survives = "region"` got `LAGGING` with the text for lost updates, and succeeded at other replicas.
  A client that follows that text gives up its monotonic reads.
- **Cause, by reading:** the token also covers a lost update of an ordinary region. A replica skips that position only once it has the token's
  catalog version, and until then reports it as the missing one.
- **Fix:** in a cluster with spanning members, a replica that lacks the catalog version of the token reports that it is behind.
- **Test:** `regions/lagging_replica_ends_usable_session`.
