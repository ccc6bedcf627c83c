# Narrow and cut links

## The problem

With [datagrams](datagram-transport.md), a link with 60% of the traffic met its target in two runs of four, one with 30% had no answer, and a cut link needed 3 to 4 s to settle.
All runs here are `benchmarks/measure_network.py narrow-link` and `cut-link`: 1,500-byte packets, TLS, CUBIC, 200,000 updates/s over 80 ms, a queue of 50 ms, and both directions limited.
Each connection logged its window, backlog, queueing delay and sent bytes every 100 ms. At 57%, the old build failed four runs of five, which made the causes easy to catch.

## Why the bad runs were bad

| Cause, from the traces | Change |
|---|---|
| The overflow lost a probe, so a hub replaced its relay. Its frames then took the control lane of the new one, with an open window and no priority, and delayed further probes. | A relay that acknowledges frames on a congested path keeps its role. |
| The acceptor's feedback used CUBIC. Under loss its window stopped the QUIC acknowledgements too, for up to a second, and the dialer fell back to TCP. | Feedback has a fixed window, and limits itself to 20 kB/s. |
| A round trip has the queues of both directions. One hub gave up half of its own direction for the other's queue. | Feedback carries a clock reading, and the sender subtracts the queue of the way back. |
| After nine congested rounds, the second hub took the queue for a longer route, and reopened its window. | Only live data gets its window back. A yielding sender stops at the first overflow, and grows linearly. |
| A column remembered 128 sequences of a stream. A later retransmission stopped at the relay, and the other members fetched it from the other region, at repair's lowest rate. | It remembers 2,048. |
| Frames of three packets had a third of parity, so one copy left a tenth of the link. | For a minute after it was limited, a link has parity only against measured loss. |

My first guess was that the first overflow counted as random loss, and raised the parity. The traces showed that only later in a run, and never as the start of a collapse.

## Refusing statistics

The first hub's window keeps the network's queue under about 20 ms, so any excess waits at the hub. The hub asks the origins to pause bulk updates for as long as that backlog needs to drain.

| Decision | Alternative | Why |
|---|---|---|
| Pauses that follow the backlog at the sender | A share of admitted statistics that follows the delay | The backlog is known at once and the delay a round later. A share is wrong for origins with different mixes. |
| A link is narrow after 300 ms of excess. | At a backlog of 60 ms | That refused 52,000 statistics on a link of 57%, for the backlog from before the second hub had yielded. |
| A round with 60 ms between two acknowledgements decreases no live window. | Kernel timestamps | A narrow link delivers steadily, and a paused process does not. With a quarter of the CPU that they needed, six replicas refused 790,000 updates as `backlogged` and none as `narrow_link`. |
| No pause if the urgent bytes alone exceed the capacity | Give up after a timeout | A backlog that is left to grow never drains when the link widens a little. |
| Only the first hub takes a detour, and only when one copy does not fit. The third region's relay reports it if its own link is narrow. | The second hub, whenever it drops a frame | If all links to a region are narrow, a detour only displaces the frames of the third region. |

## A cut link

A hub notices a cut after about a second. The third region's relay keeps 2 s of frames, up to 6 MiB, and passes them on when the detour begins. Repeating them from the hub would have delayed that region's frames even when the target is dark.

## Results

The figures are the p99 of each second, in ms, from 3 s after the limit or 2 s after the cut. Without a fault, prizes took 16 to 19 ms and seals 115 to 139, or 25 and 221 with three regions.
Each row is one run on idle cores, of a build shortly before the last changes.

| Condition | Prize | Seal | Refused |
|---|---|---|---|
| 94% | 23 to 30 | 127 to 147 | None |
| 60%, on a connection that had lost its parity on a link of 30% | 45 to **172** | 156 to **295** | None |
| 60%, the same on an earlier build | 31 to 53 | Up to 180 | None |
| 30%, two runs | **63 to 197** | **188 to 344** | 44 and 51% of the updates |
| 30%, behind a queue of 200 ms | Settles only after 6 s, at **70 to 131** | **213 to 311** | 53% |
| A cut link, three runs | 49 to 63 | 279 to 311 | None |
| One direction is cut | Normal after **2 to 3 s** | | None |

With one direction cut, the transport repeated a probe's reply over TCP. The detector took it for a new reply with a long round trip, and the detour stopped until the lease ended. It now ignores a repeated reply.

Two runs of the final build had these worst seconds, against prizes of 20 and 26 ms and seals of 123 and 139.

| Link | Prize | Seal |
|---|---|---|
| 94% | 47, 51 | 164, 172 |
| 60% | 59, **139** | 180, **295** |
| 30% | **205, 197** | **328, 377** |

Its one run with cuts had disturbed cores, and prizes of 98 ms without a fault. They took 119 ms with one direction cut, and 188 with both.

## Pacing

At 30%, the hub's backlog stayed short after the first 2 to 3 s, so the [shared stream](separate-streams-decision.md) was not what missed the target. The link still dropped 5 to 90 packets a second, and each cost a block without parity a round trip.
A log of every round of every connection showed these causes. Each row includes the earlier changes, and has the worst second from 3 s after the limit, as prize; seal.

| Cause | Change | 30% | 60%, after a link of 30% |
|---|---|---|---|
| | None, two runs | 229; 393 and 221; 459 | 78; 229 and 59; 172 |
| QUIC paces a quarter above its window's rate, in bursts of ten packets. | A limited connection is paced at that rate. | 213; 393 | |
| `quinn` reads its clock before its socket. One preemption lowered the base round trip from 80 to 69 ms, which looked like a queue for good. The losses from before a decrease caused a second one. | The controller reads the clock itself, and ignores those losses. Yielding repair grows by at most 15% a round. | 221; 377 | 53; 188 |
| Each replica sent a peer 20 kB of sampled keys every second, on the control lane. That is half of the link's queue. | No such check crosses a narrow link. | 78; 238 and 74; 221 | |
| The delay of a busy CPU [kept a widened link limited](bugs/narrow_link_refuses_only_statistics.md). | A limited hub subtracts twice the typical step between its round trips, beyond 8 ms. | 70; 197 and **180; 393** | 61; 205 and **311; 442** |
| My window allowed 1.5 times the paced rate, so a probe overflowed the queue before its delay showed. A second copy without parity filled the link. | The window has only the slack of that CPU delay and of the way back. A second copy halves its rate, and grows half as fast. | **61; 197 and 70; 197** | **55; 172 and 43; 172** |

Without a limit, the worst seconds of these runs had 26 to 49 ms for prizes and 127 to 172 for seals, and those of the last row 39 and 147. Against a typical second of 25 and 135, that row adds at most 45 and 62 ms.
It refused about 37% of the updates at 30%, all statistics, and none at 60%. The first and the fifth row alternated. The others ran one after another, on cores that no other work used.

My guess that pacing alone would suffice was wrong: it gained nothing until the other senders' bursts were gone. The sampled keys had looked like overflows of the hub's own.

A cut link added 29 ms to prizes and 82 to seals, of which the detour has 20 and 40, in one run at 60,000 updates/s. Its nine replicas used 6 of the 8 cores, and the cut makes two members of each region write a checkpoint, so that run cannot resolve the remaining 12 ms above the target.

## What remains

- On busy cores, a narrow link [refuses more than it must](bugs/narrow_link_refuses_only_statistics.md).
- **With three regions, and every link to one of them at 30%, prizes stay 1.2 to 2.9 s late,** against up to 7 s before pacing (one run each). The hubs first try a detour, whose relay sends its last 2 s of frames into a full link. Three connections then shared 375 kB/s, each at
  the minimum live rate of 170 kB/s, and lost a third of their packets. Frames of a detour should yield to the region's own, and the minimum should fall under loss.
- The fetches of the first second repeat 4,000 to 9,000 batches that the hub still delivers. They take about an eighth of the link for 7 s, at the cost of statistics.
- On a link that refuses statistics, repair keeps only about 35 kB/s for each connection. A gap that no retransmission fills, as after the crash of a hub, then delays wins for a long time. Repair that a gap needs should displace statistics.
- If a working detour becomes narrow, the direct link still has a backlog of 1 s. In the simulator, no frame was lost, but with nearly no room beside the results, those were over 0.5 s late for 5 to 6 s.
- A hub that sends under about 300 kB/s never limits its window, and TCP reports no backlog. Neither refuses statistics.
- The control lane of a learner stays on TCP unless its peer uses QUIC, or a repair runs beside it. Origins and their contacts still pay: in two idle regions of 16, the quietest peer thread used 10 ms/s against 16 before and 7 in 0.5.0, and the median one 21 against 22 and 12.
