# Bounded turns

## Problem

One thread answers every request, so any loop whose length a client or the data controls delays all other clients. The target is
that a heavy request takes 1 s, and that no other waits 50 ms for it. Reading the loops of a turn found the cases below, and
`benchmarks/measure_stalls.py` reproduces them on three local replicas.

All figures are from a shared machine with 32 cores and a load average of 40 to 140. There, the slowest query of an idle replica
takes 5 to 20 ms. "Before" is `997af61`. Rows with † were measured on a build without link-time optimization.

| The slowest query of another client, ms | Before | After | Runs |
|---|---|---|---|
| 400,000 waits arrive on one connection | 294 to 1,114 | 12 to 27 | 12, 9 |
| That connection closes | 279 to 750 | 6 to 41 | 12, 9 |
| They are all behind their session | 354 to 463 | 5 to 6 | 4, 3 |
| They all wait for one key, which changes | 216 to 434 | 10 to 20 | 4, 3 |
| One wait for 65,536 thresholds, one of whose keys changes | 105 | 5 to 9 | 1, 3 |
| The same for 2,048 `ALLOF` of 128 | 511 | 11 to 32 | 1, 3 |
| One request for 8 pages of 100,000 | 38 | 27 to 53 | 1, 3 |
| One request adds 65,536 members | 46 | 16 to 49 | 1, 3 |
| One request fires three triggers for 65,536 keys | 73 | 40 to 44 | 1, 3 |
| A schema file with 4,000 triggers; with 4,000 keyspaces † | 781; 796 | 71; 63 | 1, 1 |
| 200 RESP clients request large pages and read nothing † | 131 to 2,193 | 99 to 228 | 4, 3 |
| The same over HTTP † | 122 to 177 | 83 to 181 | 4, 3 |
| One such client with 1,000 `BATCH` requests † | 32 to 415 | 29 to 420 | 4, 3 |

| Peak memory with those stalled readers, MiB † | Before | After |
|---|---|---|
| RESP | 1,469 to 2,669 | 863 to 921 |
| HTTP | 1,400 to 1,523 | 824 to 992 |
| `BATCH` | 291 to 1,545 | 168 to 289 |

These needed no change, in two runs each: growth to 5M keys (26 ms) or 2M members (46), a digest (14), an export (17), a backfill (18), a move (38)
and a retirement (19). A trigger without backfill on 5M fired keys gave 50 and 63 ms.

## What each change did

| Change | Effect by itself |
|---|---|
| A turn checks 1,024 lagging requests, in rotation. Those older than 300 ms have their own queue. | 444 to 10 ms. An index by stream and sequence would also save the CPU time, but a request can lag for several other reasons. |
| Triggered watches wake one request each, in rotation. | 434 to 8 ms |
| A request watches only its first undecided query, and resumes there. | 100 updates beside 2,048 `ALLOF`: 36 s to 0.5 s. Keeping the decided results instead would hold memory for each wait, and let a later query of a pipeline read an earlier state. |
| The replica keeps open requests in a B-tree. | A wrong guess: arrival still stalled for 635 ms. The cause was not rehashing, but 400,000 requests in the queue ahead. |
| After every 1,024 waits, a connection submits an empty query, and stops reading at two unanswered ones. | 635 to 15 ms, with B-trees in the server too |
| A turn cancels 512 requests, in the order of their IDs. | 618 to 11 ms, and 2.4 s to 0.7 s in all. Three of nine runs still had 96 to 173 ms, and none of nine once the connection's table was freed off the network thread. |
| A feed's watch names its shard. | 2,000 events with 1,000 consumers of other shards took 2.8 times the CPU time of none, and now 0.7 to 1.1 times. |
| A pipeline evaluates one large page at a time, and none while 1 MiB is unread. | 2,668 to 916 MiB. It continues up to 32 MiB if its input is blocked, since a stock client reads only after it has sent everything. |
| An origin divides a request of twice a batch's work. Four triggers count as one more update. | See the table. Making the rest wait for the first part would cover `SEAL` and `FILL` too, but one deferred update would then time out all the others. |

## The first `RANK` of 5 million members

A profile gave 30% to cache misses in the map, 22% to the search among splitters, and under 10% to sorting.

| Version | Seconds |
|---|---|
| Two levels of 128 ranges, then every block sorted | 1.5 to 3.0; with 100 distinct scores 1.7 to 4.1 |
| One level of 1,024 ranges, and a block sorted when it is read | 1.5 to 1.6 |
| The searches of a step advance together, splitters replace a scan for each block's minimum, and leaves are preloaded | 0.7 to 1.5; with 100 distinct scores 1.0 to 1.5 |

The same last version took 1.7 to 2.2 s for the first `FINAL` in one later run, and up to 2.3 s †. A page adds only one block's
sort, so the likely cause is the host mapping 160 MB of fresh memory. That was not confirmed. With transparent huge pages, a single
step of a standalone program took 0.8 to 1.3 s: the first one touches every range.

## Still over the target

- Stalled readers. Each page of 100,000 members takes 10 to 30 ms on the engine thread and again on a network thread. The delays of
  about 200 and 400 ms look like TCP retransmissions, which was not confirmed.
- A large request with a `SEAL` or a `FILL` stays one batch. A replica still bounds the joins of a turn by bytes.
- A wiped replica with 10M keys rejoins in 1.2 to 1.5 s, and in 6.3 to 9.1 s if three triggers have fired for each; two runs † took 17 and 22 s.
  It inserts 30M events into 2 GB of fresh memory. Its source answered within 39 ms meanwhile.
