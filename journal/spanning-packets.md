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

## The result: still overloaded

One run of 20 s at the peak, on 70 machines and five members of two cores, with 6 million keys. No run without these changes alternated with it, so **their gain is not measured.** Nothing was refused, and no answer was wrong.

| ms | p50 | p99 | Target for the p99 |
|---|---|---|---|
| Acknowledgement, with floors of 65 to 115 | 381 | 3,224 | Floor + 60 |
| Prize, beyond the one-way delay | 230 | 1,287 | Floor + 80 |
| Seal | 1,229 | 7% missed | 600 |

That is worse than the earlier run on 200 machines, which used TCP between regions. The ordinary batches of the same run took 22 ms, and 68 at the p99.

| % of a core | A spanning member | An origin |
|---|---|---|
| Engine | 41 to 57 | 48 to 53 |
| Peer thread | 27 to 31 | 16 to 19 |
| Remote log | 5 to 7 | 1 |
| Taken by the host | 15 to 28 | 2 to 10 |
| Idle | 8 to 26 | 38 to 53 |

Release 0.5.0 left the same members idle for 15 to 31% of a core, and its peer thread took 17 to 19%. Its latencies were lost. So this release costs a member more in spite of these changes, probably because of its datagrams.

**The members are short of CPU,** and have 87% of the slowest samples. Their engines waited for a core 35 to 42% of the time, and their probes took 35 to 55 ms beyond the network's delay. The largest stages are the mirror's reply on its way to the origin's engine, and a member's own apply queue.
One member lost 758 datagrams to a full receive buffer. Overloaded members also gave up their role five times within 50 s, which moved their load to the others, and each time closed several streams.

With us-east cut off for 12 s, its stream was closed about 0.7 s after the last acknowledged byte, and the four others were replaced 0.3 s later. The report mixes the readers of all regions, so it does not show when seals resumed.

## Next, by the estimated gain

1. Let a spanning member defer bulk sections like a [slow learner](slow-learners.md), and never demote it for their backlog. No client reads there, and they are 94% of its updates.
2. Let it write its remote log every 50 ms. It accepts no claim of its site's relays, so it syncs up to 256 times a second. That changes the rule of `remote_entries`, and needs the model first.
3. Use one tree for each mirror from 1 KiB, since parity now hides lost packets. A small batch is sent 36 times.
4. Measure members with four cores, which the manual now advises.
