# A Python client could use no shard after the first one that it had greeted failed

- **Found by** `tests/promise_check` with four shards, seed 109 at `b1758c47`, as rule Q25. The script repeated it in two runs of two.
- **Symptom:** every request got `InvalidRequestError`, "is in cluster .., expected ..", for as long as that shard was down.
- **Cause:** the router of the caller's addresses adopts the cluster ID of the first `HELLO`. If that shard fails before it has listed the shards,
  the router rejects the replicas of all others.
- **Fix:** that router adopts no ID of a shard. In Rust, `Client::connect` failed with a transient error in this case. It now makes a second
  attempt, which starts afresh, but only after the first has used up its retries or `request_timeout`.
- **Tests:** `shards/python_client_starts_while_shard_fails`, and `connects_although_the_first_shard_fails_before_it_lists_the_shards` of the Rust client.
