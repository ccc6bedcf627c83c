# `/health` reported an unreadable feed after 17 s

**Found by** the project, from the duration of a test.

**Symptom.** With one shard down, `/health` failed after about 17 s. The manual says 5 s.

**Cause.** The 5 s began when the request failed. The client library first retries for its timeout of 10 s, plus the feed's wait
of 2 s.

**Fix.** The failure begins when the reply is overdue, which is at most 2 s after the fault.

**Tests.** `test_health_fails_while_the_feed_of_one_shard_is_unreadable`, unchanged.
