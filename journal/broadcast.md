# Broadcast shape, ticks and the number of packets

All runs: 200 two-core virtual machines in 5 regions, 30 million keys, the `peak` mix, one run each unless stated.
"Excess" is the time to a threshold answer minus the one-way delay.

**Problem.** The first run on 200 machines collapsed at 1 million updates a second. At a tenth of the peak, 200,000 a
second, the machines were still 70 to 90% busy. The joins were not the cost: each replica moved about 11,000 packets a
second, at roughly 140 microseconds of CPU each, most of it in the virtual network below the process.

My estimate had been in bytes. The probe that I started from, 0.4 to 0.8 core for all-to-all frames, was for 39 peers
alone. I had added relays, two mirrors, probes and clients on top, and TCP acknowledged each message with a packet.

| Change, in order | Load | Acknowledgement p50 / p99, ms | Excess p50 / p99, ms |
|---|---|---|---|
| Grid; 9 ms tick, 6 ms to relays, 3 ms batches, both mirrors; clients send every 2 ms | 200,000/s | 25 / 97 | 56 / 150 |
| | 1,000,000/s | 43 / 150 | 86 / over 3,000 |
| | 2,000,000/s | 1,360,000/s acknowledged | collapse |
| Only longer intervals: 20 ms ticks, 8 ms batches; clients every 8 ms | 200,000/s | 14 / 37 | 42 / 81 |
| | 1,000,000/s | 19 / 67 | 52 / 135 |
| | 2,000,000/s | 1,260,000/s acknowledged | collapse |
| One mirror with a hedge, delayed TCP acknowledgements, fewer probes, 16 and 12 ms ticks, 5 ms batches, clients every 5 ms, and a faster join | 1,000,000/s | 14 / 50 | 39 / 93 |
| | 2,000,000/s | 27 / 109 | 64 / 2,810 |
| Batches of a frame share an allocation, turns of 32 KiB, checkpoints yield, and a faster join again | 1,000,000/s | 13 / 33 | 35 / 71 |
| | 2,000,000/s | 16 / 45 | 44 / 369 |

The second row is the surprise: doubling every wait *lowered* latency, because queues for the CPU were longer than the
ticks. The last two rows each combine several changes. A run on 200 machines takes minutes, so I did not separate them.

**Fan-out.** All-to-all in a region of 40 is 39 messages a tick. A 6 by 7 grid is 11, for one more hop. I also considered
hubs that rotate every tick. They need the same number of messages as the grid, but each hub sends a burst of over a
megabyte, which takes longer than the hop that it saves. Aligning the row and column ticks by clock would save half a
tick on paper; with hops that vary from 2 to 10 ms, a frame that misses its phase waits a whole tick, so p99 would not
gain. Neither was built.

**Loss between regions.** One lost segment stalls a TCP connection for a round trip. With 80 frames a second, 0.1% loss
and 200 ms, 1.6% of the frames are late, which is more than p99 allows. Each frame therefore goes to two relays. Parity
frames would cost fewer bytes but need one receiver to see all of them, and would not cover a dead relay.

**Slow machines.** The same work took from 39% to 100% of the engine thread on different machines. A seal needs every
origin's watermark, so at peak the slowest machine set every seal's latency: p50 1,058 ms. Closing the streams of
lagging origins made overload worse, with 1,600 closes in 30 s, because they were admitted again at once. Two changes
followed: a replica that is behind does not ask for admission, and it promises its region's watermark instead of its own.
The promise alone took the median seal at peak from 1,058 to 480 ms.

**Ticks that follow the load.** At peak, a few machines still fell seconds behind, and p99 with them.

| At 2 million updates/s | Acknowledgement p50 / p99, ms | Excess p50 / p99, ms | Sealed p99, ms |
|---|---|---|---|
| Ticks of 16 and 12 ms, 5 ms batches | 17 / 51 | 47 / 1,890 | over 5,000 |
| Ticks of 28 and 24 ms, 9 ms batches; clients every 10 ms | 20 / 56 | 62 / 198 | 794 |
| The short intervals, times 1.75 while a replica of the region is behind; two runs | 20 / 55 and 20 / 52 | 62 / 136 and 61 / 139 | 627 and 815 |

The long intervals cost 15 ms at the median and buy the tail, so they apply only under congestion.

**Shedding.** A replica that was behind first refused its own clients. In a cluster of 200 that removes 0.5% of its work,
and refused 2% of all updates in a run with faults. Now a third of the region must be behind. The price is that a lone
slow machine can fall far behind, until it takes a state delta.

**Not measured.** One relay against two, and any run at 1% loss. The second copy rests on the arithmetic above and on the
simulator, in which one relay can delay seals past 3 s when it dies.
