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

[Two hubs](two-hubs.md) have since replaced this design, and the option `--wide-area-copies` below.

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

At 1% loss, two copies gave an excess p99 of 230 ms and a sealed p99 of 931 ms.

## Copies, parity or retransmission

**Every figure in this section is simulated.** The first table is from the production code: 200 replicas, 50,000 updates/s, 10 s,
2,000 probes, and no processor time. The simulator [models TCP's recovery](../tools/simulator/README.md#load) from the loss of a packet.
A frame is one packet, as with the 60,000-byte MTU of the real machines, or about 21, as at peak with 1,500 bytes.

```sh
cargo run --release -p latchdb-simulator --example load -- --probe-rate 200 --wide-area-copies 1 --loss-per-mille 10 --packet-bytes 140
```

| Packets a frame | Loss | Relays | Excess p50 / p99 / p99.9, ms | Sealed p50 / p99, ms | Messages/s at a replica |
|---|---|---|---|---|---|
| 1 | 0.1% | 1 | 16 / 183 / 346 | 311 / 648 | 2,750 |
| | | 2 | 15 / 23 / 25 | 290 / 316 | 2,570 |
| | 1% | 1 | 17 / 351 / 517 | 595 / 1,141 | 4,430 |
| | | 2 | 15 / 36 / 237 | 298 / 553 | 2,660 |
| 21 | 0.1% | 1 | 17 / 263 / 358 | 500 / 828 | 4,230 |
| | | 2 | 15 / 45 / 235 | 302 / 520 | 2,670 |
| | 1% | 1 | 110 / 366 / 476 | 740 / 1,082 | 7,150 |
| | | 2 | 20 / 256 / 280 | 573 / 794 | 5,230 |

Streams are applied in order, so one late frame delays the 25 or so that follow it, and one relay misses both latency targets at 0.1%.
It saves 40% of the bytes between regions, and under 5% of a replica's. It saves no messages, because every gap starts fetches.

Parity is built as [a model](../experiments/broadcast/parity.py) of one hub's frames on the same TCP, without repair. It gives the
delay that loss adds, as p99 / p99.9 in ms. With two copies it is within about 30 ms of the simulator's tails, less their
floor of 23 ms. With one, it is up to 170 ms higher.

| Design | Bytes | Messages | 1 packet, 0.1% | 1 packet, 1% | 21 packets, 0.1% | 21 packets, 1% |
|---|---|---|---|---|---|---|
| One copy | 1 | 1 | 233 / 406 | 408 / 599 | 260 / 406 | 425 / 623 |
| **Two copies** | 2 | 2 | 0 / 0 | 0 / 210 | 44 / 180 | 244 / 260 |
| A parity frame after every 2 | 1.5 | 1.5 | 0 / 8 | 21 / 252 | 65 / 197 | 252 / 284 |
| A parity frame after every 4 | 1.25 | 1.25 | 0 / 16 | 110 / 317 | 94 / 208 | 260 / 326 |
| Each frame as 4 shards and 1 of parity | 1.25 | 5 | 0 / 36 | 178 / 258 | 102 / 192 | 244 / 268 |
| Each frame as 4 shards and 2 of parity | 1.5 | 6 | 0 / 0 | 38 / 161 | 0 / 70 | 210 / 252 |

Parity is closer than I had assumed. One parity frame in three saves a quarter of the bytes between regions for about 20 ms
at p99, and four shards with two of parity beat two copies on 1,500-byte packets. Two copies stay: messages and not bytes
limit these machines, and each forwarder would have to keep the raw frames of four relays and decode them. Where traffic between
regions is the main cost, a parity frame after every two is the design to build.

## A failed relay or failure group

With one relay, seals took over 3 s to resume in 8 of 29,645 timed schedules. Frames went to a dead relay, or through a dead
sender, until its failure timeout of up to 2.4 s, and repair then took a round trip between regions for each hole. Both roles now
pass over a peer as soon as one probe is overdue. The relays alone were not enough; with the senders, none of 23,080 failed.

A paused failure group, 13 of 39 local processes, caused 117 closes. Each origin replaced its dead mirror with the next member of
the same group, which it probed only every 2 s, and then with the next. A replacement must now answer a new probe first, a silent
partner has its whole group probed, and silent peers lose their roles. That left 29 to 36 closes, and the slowest seal
went from 1.95 s to between 1.5 and 1.9 s.

With several regions, the streams of the lost group were closed after 1.1 s, but seals took twice that. The dead origins' last
batches had been committed and not yet sent, and other regions wait up to a second before they fetch across regions. These figures
are simulated, with `--region-count 3 --failure-count 14` and four seeds.

| The last 16 batches are broadcast with the `Close` | Slowest seal, s |
|---|---|
| No | 2.35, 2.60, 2.44, 2.47 |
| By its proposer, which lacks them unless it was the primary mirror | 2.06, 1.12, 1.11, 2.42 |
| **By each mirror** | 1.11, 1.12, 1.12, 1.22 |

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

**Timeouts that follow the round trips.** 78 local processes on 7 cores reproduce such a storm with 300,000 keys. I had blamed the lag
timeout, but the closes had another reason: probes were late, so replicas judged their mirrors and origins dead.

```sh
benchmarks/measure_repair.py pause --directory D --regions 2 --replicas-per-region 39 --keys 300000 --rate 50000 \
    --fault-s 8 --recovery-s 8 --send-interval-us 20000 --probe-rate 10    # the generator on two other cores
```

| Change, in order; one run each | Closes | Proposals | Result |
|---|---|---|---|
| None beyond the section above | 4,849 in a minute | 13,890 | The preload never converged. |
| Intervals and the failure timeout grow with the median round trip in the region; the cheaper `Close` below | 244 | | 50,000 updates/s, no miss; acknowledgement p99 931 ms |
| The short lag timeout ignores the size of the cluster and recent closes | 369, 2 proposed for lag | 1,413 | The same; 593 ms |
| The timeouts of ballots and retransmissions grow too | 187 | 276 | The same; 560 ms |
| Timeouts grow only beyond round trips of 40 ms, since they slow failover | 189 | 299 | The same; 683 ms |

Most of the remaining closes occur in the first seconds of the preload, probably before a late reply has arrived. Counting unanswered probes
would react sooner, but would mistake a partition for overload. On real machines, 1,000 replicas then acknowledged all of
50,000 updates/s, with 331 closes including those of the start, and had equal digests after 2.8 s instead of 37.

**The cost of a stream.** Every `Close` and admission derived the counted streams anew from all that ever existed, and every turn
and timer run read all of them. They are now updated along the new edge, and each region's marks are contiguous. The first three rows
are from `cargo run --release -p latchdb-replication --example stream_count`, with three closed streams for each replica.

| For each replica, before and after | 200 replicas | 1,000 replicas |
|---|---|---|
| A turn that applies one `Close` | 57 and 1.0 us | 281 and 1.6 us |
| A turn that applies one batch | 1.2 and 0.8 us | 4.7 and 1.2 us |
| A timer run | 12 and 6 us | 62 and 22 us |
| All work of the engine in the simulator, at 50,000 updates/s | 0.11 and 0.10 core | 0.16 and 0.12 core |

The last row is from a shared machine, and its replicas share one processor cache, so only the ratio matters. One queue of cached
batches for each region, in place of one for each stream, is included in it; by itself it made no measurable difference at 200.

What still grows: a turn reads the marks of each region that it changed, and a timer run probes and rates the region. Gossip and
session tokens list every stream, and each replica keeps connections to its whole region.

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
