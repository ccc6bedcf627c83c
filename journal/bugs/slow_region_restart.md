# The restart of a whole region was slower than in 0.2.0 (not reproduced)

**Reported by** an independent tester (a model), without its setup: after a whole region crashed under load, 0.3.0 took 4.1 to 4.8 s to restart, and 0.2.0 took 2.0 to 2.3 s.
The third replica caught up 2 s after the others.

**Attempts.** Both releases ran under `latchdb bench run`, on four cores that they shared with the generator, on a machine with a load average of 25 to 70. Three replicas were killed and
started. The table has the seconds until the last one answered queries.

| Setup | Restarts of each | 0.2.0 | 0.3.0 |
|---|---|---|---|
| Three regions, 300,000 keys, 20,000 updates/s | 3 | 1.1 | 1.0 to 1.4 |
| One region, 300,000 updates/s | 3 | 0.5 to 0.8 | 0.5 to 0.9 |
| 100,000 updates/s, with a checkpoint every second | 8 | 0.4 to 0.6 | 0.3 to 0.5 |
| 50,000 updates/s; the third replica killed up to 4 s earlier, or started up to 2 s later | 10 | 0.2 to 0.5 | 0.3 to 0.6 |
| 1,000,000 keys, 2,000,000 updates/s until the crash | 3 | 2.0, 2.1, 2.7 | 2.0, 2.2, 2.6 |
| The same, with the load continuing | 3 | 2.3, 2.5, 3.4 | 2.3, 3.3, 4.6 |
| Those runs, until all were ready for updates | 3 | 4.8, 5.1, 5.7 | 3.6, 4.6, 8.3 |

One run resembles the report, with 1.8, 2.5 and 4.6 s. The cores were saturated, and the ranges overlap, so it shows no regression.

**Wrong guess.** `Evictions::is_decisive` can wait 1.9 s before a state delta. In two traced restarts of 0.3.0 at 1,000,000 updates/s, no replica requested one, and the count of applied updates of the last replica rose without a pause.

**Untested guess.** The first replica to serve brings the load back while the last still replays its log. That one waits for its backlog to end, for up to the 3 s of `CLOSE_TIMEOUT`.
Deciding this needs dedicated cores. Nothing was changed, and no script exists, since none would fail reliably.
