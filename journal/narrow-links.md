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

**The shared stream is not what misses the target at 30%.** It sets the length of the first 2 to 3 s, in which wins wait behind the statistics that were accepted before the first pause.
After that, the hub's backlog stays under 10 kB. The link still drops 5 to 90 packets a second, each of which costs a block without parity a round trip, and without any drop the queue itself reaches about 100 ms.
Separate streams would share that queue. The next step is to pace the first hub below the measured capacity, and to keep parity when that fits.

## What remains

- On busy cores, a narrow link [can still collapse](bugs/narrow_link_refuses_only_statistics.md).
- The changes were measured only in groups, because each run takes a minute of idle cores.
- On a link that refuses statistics, repair keeps only about 35 kB/s for each connection. A gap that no retransmission fills, as after the crash of a hub, then delays wins for a long time. Repair that a gap needs should displace statistics.
- A link of 60% no longer collapses, but two runs of four had one or two seconds with a lost block, and prizes a round trip late.
- If a working detour becomes narrow, frames can be dropped on both paths. In the simulator, results were then over 0.5 s late 5 s later.
- A hub that sends under about 300 kB/s never limits its window, and TCP reports no backlog. Neither refuses statistics.
- The control lane of a learner stays on TCP unless its peer uses QUIC, or a repair runs beside it. Origins and their contacts still pay: in two idle regions of 16, the quietest peer thread used 10 ms/s against 16 before and 7 in 0.5.0, and the median one 21 against 22 and 12.
