# The path of a frame

**Problem.** At peak on 200 two-core machines, the median machine used 1.21 cores, against 0.72 for [the probe](probes.md#the-data-path),
or 0.97 when that joins as slowly as the real store. The threshold excess p99 was 121 ms, and the sealed p99 592 ms.

A learner then sent and received about 1,900 messages a second. By the design's rates, 1,500 of them are frames, which the probe needs too:
each of ten hubs reaches every member 60 times a second. About 250 were probes and gossip, each with a TCP acknowledgement of its own.
So few messages could go. What could be fixed was who sends them, and what they wait for.

## Forwarding without the engine

Each hop went from the socket thread to the engine, waited for its turn, and went back. Now the socket thread runs the router, with
routes that the engine publishes every 20 ms. A hub no longer wakes its engine for each batch. The same change made batches slices of the
received message, and gave TLS a read buffer, since rustls reads 4 KiB at a time.

Two regions of 15 processes with TLS, at 800,000 updates/s, on an otherwise idle 32-core machine. Each cell lists three alternating runs of 10 s.

| | Engine, ms/s | Peer thread, ms/s | Threshold p99, ms | Sealed p99, ms | Sealed p99.9, ms |
|---|---|---|---|---|---|
| `f3446eb` | 288, 242, 242 | 142, 139, 140 | 15.2, 14.8, 14.7 | 44, 33, 28 | 111, 79, 63 |
| `af4164c` | 216, 206, 218 | 150, 144, 153 | 14.2, 13.8, 14.4 | 29, 26, 27 | 47, 31, 32 |

The socket thread accepts only a message whose header equals this replica's own, so the catalog and history checks stay in one place. It
cannot send while the engine has queued entries under a header that is not yet published.

**Not built: bypassing the inbox, and caching whole frames.** The [`frame-path` prototype](probes.md#the-apply-path) gained 20% with 200
streams. With 60, three profiles of real machines show 0.2 to 0.6% of a core in the inbox and 0.3% in the cache, against 21 to 27% in the store.
A forwarder also still encodes the headers and copies the payloads once, because it sends a subset of the frame. It then encrypts them six times.

## Who forwards

Simulated, one run each of 2 or 3 s, with `--rate 2000000 --update-weight 100 --cost-percent 100 --loss-per-mille 0`. The first row had 0.1% loss.
Other work landed between the rows, so only large differences count. Times are in ms.

| Region | Variant | Excess p50 / p99 | Sealed p99 | MB/s received | Network core: mean, busiest |
|---|---|---|---|---|---|
| 40 | Six columns, in which half of the origins forward | 28 / 149 | 836 | 27.2 | 0.59 |
| | No origin forwards | 27 / 86 | 375 | 27.6 | 0.58, 0.99 |
| | Three columns | 26 / 272 | 1,132 | 29.2 | 0.61, 1.09 |
| | Nine columns | 38 / 232 | 545 | 25.6 | 0.54, 1.00 |
| | **Three below the hubs and six below the relays, assigned by load** | 21 / 32 | 328 | 24.0 | 0.52, 0.82 |
| | The same with nine below the relays | 23 / 42 | 335 | 26.1 | 0.56, 1.05 |
| 13 | Three columns, in which no origin forwards | 21 / 96 | 470 | 31.0 | 0.66 |
| | One column: each root sends to all | 300 / miss | Miss | 29.1 | 0.58, 1.04 |
| | **Three columns, assigned by load** | 17 / 29 | 324 | 29.6 | 0.67, 0.99 |
| | The same, but one column below the relays | 17 / 751 | 4,330 | 25.8 | 0.60, 0.90 |

The rows that assign by load also send to the other hub's forwarder first, so that it repeats less.

On paper, three columns at 40 and one at 13 send the fewest bytes, and I merged both before I had simulated them. The mean does not matter: the
busiest member saturates and loses its roles, and then its substitutes do. A long burst also makes both forwarders send the same batches.

## Probes

A learner probed twelve origins five times a second, and everyone else in turn. Now it probes three, and its own origin reports the
other members. It keeps two contacts in each other region instead of four. Two replicas that probe each other share a packet.

| Simulated: 1,000 replicas, 50,000 updates/s, 22 s, columns of 17 | Result | Target |
|---|---|---|
| Sealed p99, with a machine for each replica | 371 ms | 1,500 ms, five to a machine |
| Longest token | 831 bytes | 1,000 |
| Connections of a learner: median, p90, maximum | 66, 76, 310 | 64 |

Connections are one-way, and both directions count. Columns have since been limited to about twelve, which should save a forwarder six. Hubs
and relays keep more, and so does a learner that has a log to truncate, since it asks every member for its checkpoint. Two-way connections
would nearly halve all counts and save an origin about 4% of its packets. They were not built: the test proxy makes one-way partitions from their direction.

With two regions of 30 processes and 100 restarts of origins, the token of a Python session that only writes had a median of 307 bytes and a maximum
of 499. Closed streams waited for some origin's turn to retire them. Now the successor does so at once, and the figures are 247 and 307. A Rust session has 248 and 343.

## Between regions

On real machines, a path between regions stalled about 7% of the time. Half of that was loss. The other half was BBR, which every 10 s sends only
four packets for 200 ms and a round trip. [`wide_area.py`](../experiments/broadcast/wide_area.py) sends 66 KB every 16.5 ms through Linux's TCP, over a round
trip of 200 ms. It gives the delay beyond the one-way time with two paths, as p50 / p99 / p99.9 in ms, and the share of frames over 50 ms. One run each, on a busy machine.

| Connections of a path | MTU 60,000, 0.1% loss | The same, 1% loss | MTU 1,500, 0.1% loss |
|---|---|---|---|
| One, BBR | 2 / 24 / 170; 0.49% | 5 / 177 / 235; 6.1% | 8 / 1,105 / 1,711; 23% |
| One, CUBIC | 1 / 17 / 39; 0.05% | 2,212 / 14,246 / 16,715; 90% | Over 25 s† |
| Eight, one frame each in turn | 8 / 22 / 34; 0% | | 67 / 3,637 / 4,576; 58%† |
| Twenty, the one with the least unacknowledged bytes | 9 / 29 / 61; 0.36% | | 220 / 2,693 / 3,182; 100%† |
| **Three, 5.3 s each in turn** | 2 / 19 / 48; 0.09% | 4 / 157 / 217; 4.6% | 7 / 192 / 283; 15% |

† From a first series, with a warm-up of 7 s instead of 20.

I expected a pool to win, since a loss then delays one frame. But BBR paces each connection at its own low rate. A connection that has rested for
10 s renews its round trip without slowing down, and that is better than one connection in all three columns.

## Overload of the network

The window of 2 MiB was checked before a batch, and a batch could have 1 MiB. It now limits the batch, and shrinks while every batch takes 200 ms more
than a tick to return. Simulated for 6 s each. A cell has the applied updates/s, the median seal in ms, and the seals that took over 5 s.

| Variant | 2 regions of 18, 600,000/s, MTU 1,500 | 3 of 13, 3 million/s | 3 of 13, 5 million/s |
|---|---|---|---|
| Fixed window | 413,000; miss; 79% | 2.42 million; 2,776; 8% | 2.71 million; miss; 92% |
| **Shrinking at 200 ms**, and a fixed wait before a fetch | 382,000; 2,341; 0.1% | 2.46 million; 1,205; 0% | 2.77 million; 1,946; 0% |
| At 100 ms, also by the round trips to other members | 383,000; 1,765; 0% | 2.44 million; 764; 0% | 2.71 million; 1,561; 0% |
| That, and roles stay when a quarter of a region is slow | 363,000; 1,912; 0% | 2.33 million; 883; 0% | 2.57 million; 1,903; 0.1% |

The longer limit stays, so that a repair that briefly fills the network refuses nothing. The wait before a fetch is now eight round trips, and no longer learned
from needless fetches. The fetched batches a second went from 187, 54 and 26 to 186, 81 and 40.

The busiest member still falls behind under overload, since an origin sees only the faster of its two paths. So the slowest answers take seconds.

**Five million a second do not fit these machines.** At 230 ns, their joins alone take 1.15 cores of one thread. Every replica also receives 50 MB/s and,
on average, sends as much, however the trees are shaped. That is another 0.64 core before any packet is counted.
