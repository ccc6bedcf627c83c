# Lagging HTTP sessions block large queries

**Found by** an independent tester (a model).

**Symptom.** In a partition, 40 clients with sessions from the other side delayed a healthy client's large request by 19.5 s.

**Cause.** A request held one of four permits while it waited 2 s for its session.

**Fix.** A permit is held only while large results are converted to JSON. The buffer budget bounds the results that wait for one.

**Tests.** `sessions/http_lagging_sessions_block_large_queries`.
