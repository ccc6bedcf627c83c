# A connector's `/health` stayed at 200 while the feed of one shard was unreadable

- **Found** by an independent tester (a model), who saw 200 for 24 s.
- **Cause:** all readers of a sink shared one `Health`, so each success of another reader ended the failure.
- **Fix:** each reader also holds a failure of its own until it succeeds or ends. After 5 s, that fails `/health` and the gauge.
- **Rejected:** letting it affect the election too. If the shard is down, no instance can read it, and the leader would give up the feeds that work.
- **Test:** `test_health_fails_while_the_feed_of_one_shard_is_unreadable` in `tests/connect/test_shards.py`.
