# Outputs before the bulk joins

## Problem

In the [trace of 200 machines](full-size-fewer-bytes.md), 73% of the slowest prizes had their largest stage at an origin that cut its batch late, or in a reader's turn. Each late cut lay at the end of a long turn.
A turn first joined urgent and bulk sections, and only then cut a batch, answered the waiting queries and started the remote write. On a machine that is short of CPU, the bulk joins of a turn took 13 ms of CPU time and up to 80 ms of real time.
The slowest reader also needed up to twelve such turns for one urgent section, because a turn applies only 128 KiB of those.

The same delay explains the 130 syncs a second of replicas that are not relays. A prize passes a relay's engine twice, and the median relay needed over 10 ms for a quarter of its frames.
It then passed the next frame on unapplied, that copy won, and all 39 other members synced it. At the leaves, 16 to 60% of the batches of a region arrived that way.

## Decision

| Change | Reason |
|---|---|
| A turn with 4 KiB of queued bulk sections has two parts. The first cuts the batch, answers woken queries, starts the remote write and sends frames. | Nothing of that needs the bulk sections. New queries mostly do, so they stay in the second part. |
| A backlog catches up for at most 8 ms of real time, and not while urgent sections wait. | The limit was in bytes, at the fastest recent rate. |
| A relay holds a frame for up to 20 ms instead of 10, and stops holding after eight late frames in a row instead of one. | The other relay's applied copy comes about 12 ms later, so a late relay now costs what a dead one does. |

## Measurements

**Syncs.** Regions of 13 and 3 on eight cores, with syncs of 2 to 10 ms and 30,000 updates a second, in three alternating runs. Such a load has few bulk sections, so this is mostly the gain of the relays' limits.

| | Before | After |
|---|---|---|
| Syncs a second of a replica without a role | 66, 66, 56 | 19, 19, 19 |
| Prize p50; p99, ms | 28, 28, 26; 52, 46, 47 | 25, 31, 24; 42, 54, 39 |

**The two parts alone.** Two regions of three at 900,000 updates a second, in two alternating runs. The machine's other cores were overloaded, and **the runs resolve no gain.** The engines' CPU time was equal.

| Prize p50 / p99, ms | Before | After |
|---|---|---|
| Steady | 15 / 34; 13 / 66 | 17 / 36; 12 / 27 |
| One replica is paused for 43% of the time | 21 / 108; 13 / 88 | 16 / 101; 12 / 62 |

**All changes on 70 machines,** at the peak. These are two single traces on different machines, which did not alternate. The first also polled every status, and the second, of `def91a67`, has unrelated changes too.
So the stages compare better than the totals. Traces exclude the clients' connections.

| Mean ms, typical / around the p99 | Before | After |
|---|---|---|
| The origin waits for the batch cut | 1.8 / 11.5 | 0.9 / 4.4 |
| The relay holds the frame | 2.6 / 3.2 | 2.5 / 2.0 |
| The reader's remote log | 1.3 / 1.4 | 0.3 / 0.2 |
| The reader's apply queue and turn | 2.0 / 12.3 | 0.6 / 3.4 |
| **Prize, beyond the one-way delay,** p50 / p99 | 28 / 116 | 21 / 64 |
| **Seal,** p50 / p99 | 343 / 447 | 297 / 360 |
| Syncs a second of the median remote log | 111 | 23 |

## What failed

At first, the first part also ran the replication timers. They took the queued sections for joined, so a replica that was catching up seemed current, and its peers then shed updates for it. A test of the simulator found that.

## What stands in the way

The typical prize is now twenty stages of about 1 ms, most of them the wake-up of a thread, and the hub's tick. Three machines have 68% of the slowest: two origins, one of which lost 31% of its CPU time to its host, and a reader that lost 49%.

| Not built | Estimated gain | Why |
|---|---|---|
| The mirror's log thread sends the reply itself. | 1 ms, and 4 at the p99; twice that for seals | It must also withhold every reply that follows a failed write, which is a safety rule. |
| A relay passes on what it has synced, before it applies that. | 1 ms | The model rejects it while a checkpoint discards the file. |
| A shorter tick at the hubs | 2 ms for twice the frames | Packets are already the largest cost outside the engine. |
