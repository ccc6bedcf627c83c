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

## A hub for each region

With ticks on all three stages, an update waited up to 44 ms for them alone, and each replica still sent 1,300 frames a
second. Under a budget of M messages a second, stages of degree d wait at least (sum of the square roots of d)^2 / M in all:
43 ms for the degrees 8, 5 and 6. Only fewer, larger frames escape that. If a region first joins its batches into one
frame, every later stage can pass it on at once, and a replica receives 5 frames a tick. A probe showed that 30 KB cost
about as much as 100 bytes on these machines, and that an idle round trip takes 1.7 to 2.9 ms. I had rejected hubs above
because of their bursts; that was true only of a hub that sends to everyone itself.

All rows are at 2 million updates/s, on one set of 200 machines, some of which lost 40 to 60% of their time to the
hypervisor. Their own answers set the overall p99, so the p99 of the median replica says more about the design.

| Step | Acknowledgement p50 | Excess p50 | Excess p99: all, median replica | Sealed p50 / p99 |
|---|---|---|---|---|
| Ticked grid, `8c288d4` | 19 | 63 | 952, 124 | 766 / 2,961 |
| Hub and rows in fixed positions; two runs | 18 and 19 | 50 and 50 | 261 and 712 | 414 / 1,120 and 484 / 1,921 |
| Roles by timer delay, held for 20 s; 4 ms batches; no fetch while frames arrive in order | 17 | 49 | 1,124, 322 | 1,974 / miss |
| Roles by round trips, held for 20 s; relays on probed connections; streams closed after 0.7 s of lag | 16 | 54 | 234, 151 | 510 / 997 |
| Ratings smoothed over 5 s; a route changes only after two timeouts | 13 | 35 | 201, 87 | 476 / 956 |

The later rows also have a faster join, so the table does not isolate the hub. [The last section](#variants-on-the-final-code) does.

What went wrong:

- **A hub makes every answer depend on five more machines.** The first version was better at the median and worse in the
  tail. It pays only if slow machines get no role.
- **Timer delay was the wrong signal.** The worst machine was slow in the tunnel below the process. Round trips include that.
- **Holding a bad rating for 20 s was a ratchet.** Noise made nearly every replica slow at some moment, the ratings then said
  nothing, and roles moved all the time: 11.9 bytes an update instead of 9.4.
- **A spare route had no connections.** Its first frames waited a round trip between regions, so one 56 ms pause cost up to
  260 ms. Frames now use the connections that probes keep open. That also gave up a first copy sent by the hub itself.
- **Repair made slow machines slower.** Gossip overtook their late frames, they fetched the same batches, and then the frames
  were all duplicates, so they never stopped: 13,000 to 17,000 fetched batches in 5 s.
- **Equal intervals lock in a delay.** With clients and batches both at 5 ms, any delay of a batch passed to all later ones.
- **One sick machine held every seal at 2 s**, just under the lag at which its stream would be closed.

Real-time priority, or 100 microsecond time slices, for the socket and log threads changed nothing measurable: excess p50
was 47 to 53 ms in every 5 s window but one, whatever the setting. The waits are in the hypervisor, not in the guest.

## Variants on the final code

One run each, of 20 to 25 s at 2 million updates/s, on a second set of 200 machines. Runs of one variant differ by about
2 ms at the median, and by a factor of two in the overall p99.

| Variant of `fe1deae` | Acknowledgement p50 / p99 | Excess p50 | Excess p99: all, median replica | Sealed p50 / p99 | Home region p50 |
|---|---|---|---|---|---|
| Unchanged | 17 / 77 | 44 | 183, 113 | 476 / 1,176 | 162 |
| No hub: [the ticked grid](../experiments/broadcast/ticked-grid.patch) | 19 / 96 | 54 | 253, 116 | 520 / 953 | 214 |
| Promises only after 100 ms of backlog, not whenever a replica trails by 20 ms | 17 / 83 | 46 | 300, 118 | 504 / 1,215 | 177 |

By itself the hub gains 10 ms at the median, and nothing that these runs resolve in the tail. On paper it saved 30 ms of
ticks; its three extra hops cost 3 to 5 ms each under load. The tail is the machines' own: a plain threshold
query has a p99 of 36 ms at a quarter of the peak, and 66 ms at peak.

At 1% loss, two copies gave an excess p99 of 230 ms and a sealed p99 of 931 ms. One relay against two was not measured on
real machines, nor was error correction built. The second copy rests on the arithmetic above and on the simulator, in which
one relay can delay seals past 3 s when it dies.

## Overload of the network

Creating keys at 1.5 million/s with TLS, in bursts of 2,000 from every replica at once, saturated the socket threads and
the tunnel, and not the joins. Shedding watched only the joins, so nothing was refused in time, and three mechanisms each
answered lateness with more work: origins sent their batches again, replicas fetched what was on its way, and mirrors closed
lagging streams, 6,000 times in 10 s. Updates timed out. The cluster recovered about 20 s after the load stopped. The same happened
with 1,000 replicas, five to a machine, which had done better before the hub. The shorter lag timeout is the likely cause.

| Change, in order | Result |
|---|---|
| No second copy while the route delivers other frames; a window of 64 KiB; the long lag timeout when many streams lag | The TLS load still failed. |
| A longer wait before a fetch after a needless one; batch and heartbeat intervals that keep growing with the cluster | 1,000 replicas: 38,000 of 50,000 updates/s acknowledged, against 23,000, and equal digests after 37 s, against none in 60 s. The TLS load was not repeated. |
| The long lag timeout after 8 recent closes, and a short one that grows with the cluster | Not measured at 1,000 replicas. |

The longer wait caused two slow seals in the simulator (seeds 6249894 and 6310313 at `a89a92b`): frames that went around a
failure counted as late, and delayed the repair of lost ones. It is now at most 16 round trips within the region.

Two things remain. A `Close` costs every replica time in proportion to the number of streams, so a storm of them feeds
itself. And a replica that is 2 s behind on a small store asks for a state delta, which under general overload only adds work.

## Next

The join is still half of a replica's CPU, and most of that is page walks. Buffering increments by hash partition for about
a second, and joining one partition at a time, would share each walk among several updates. Queries would have to scan one
partition's buffer. That was not built.

## A premature answer

Four seconds before the end of a 30-minute run, the benchmark reported that a probe had reached 100 at one replica 28 ms before
its deciding update was due, beyond the margin of 25 ms. A double-counted event would look like that, so I read the generators'
raw observations.

- The answer spread from that region at the usual speed. In each of the three other healthy regions it arrived with an excess of
  0 to 15 ms at the fastest generators, some 40 ms less than usual. So the update itself had left early.
- Four of that region's five generators saw their lowest latency fall from about 30 ms to under 8 ms during the run. The fifth
  stayed at 22 ms, and saw this answer after an ordinary 34 ms. Its clock was ahead, and it sends by its clock.
- The digests of 171 replicas were equal, after millions of redelivered events.

A generator accepted a clock sample only within 1 ms of its lowest round trip ever, so under load it could go without one for many
minutes. The limit now widens with the age of the estimate. The margin of the check is unchanged. The run was not repeated.
