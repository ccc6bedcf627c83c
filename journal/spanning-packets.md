# The packets of a spanning member

## Problem

With `survives = "region"`, [200 machines](release-runs.md#a-dark-region-on-200-machines) took 668 ms for acknowledgements and 1,073 for seals, and one machine [did not reproduce that](spanning-replication.md#with-real-packets).
The simulator had hidden the cause: its clients send to the spanning member directly, and for free. Real clients send to the origins, and each of those forwards with every batch that it cuts.

These are the calculated packets a second of the most central member, which mirrors four sites. One costs those machines about 70 µs, and the member also joins the whole peak.

| | Before | After |
|---|---|---|
| Forwarded updates from twelve origins | 3,000 | 1,400 |
| Their replies, one for each origin and commit | 2,900 | 1,200 |
| Its own batches and those that it mirrors, with duplicates and replies | 4,900 | 2,000 |
| Frames | 2,700 | 2,700 |
| Cores for all of these | 0.95 | 0.51 |

## Decision

The batch interval of a spanning member is 150 µs for each member of the cluster, between 3 and 10 ms. Heartbeats are not slowed beyond that interval.
In a region of over 12, a replica forwards to a spanning member once in 0.7 ms times the number of origins. Together these add about 6 ms to a round trip of at least 65. An update that follows a pause waits for neither.
