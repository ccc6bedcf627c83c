# The datagram transport at full size

## The question

On one machine, datagrams with parity hide 1% of loss. That machine has five regions of three, with one region's share of the peak. It cannot show these:

- Whether a two-core hub can send a region's frames to four other regions as 1,500-byte datagrams, which cost about three times the CPU of TCP's bytes.
- Where the time of a prize and of a seal goes among 200 machines on such a network. Release 0.5.0 was measured there only with a 60,000-byte MTU.

The hubs' load depends on the 40 members of a region, on the five regions and on the whole rate, so no smaller cluster answers this.

Both builds then collapsed at the peak, because the virtual network spent their cores on packets within the regions. That left a second question: with the 60,000-byte MTU of the earlier figures,
is the new build faster or slower than 0.5.0? It has changed the choice of origins, the ticks and the frames, whose effects on 60 origins and on slow hosts appear only at this size.

## Method

200 two-core virtual machines and 25 generators, with TLS, default settings, BBR, the peak's round trips and 0.1% loss. No machine was excluded. "New" is `cad44193`.
Each MTU had its own set of machines, whose speeds differ by up to a factor of two. The hosts of the first stole 0.2 to 0.3 core of the median machine, and those of the second 0.05, so the two tables differ by more than the MTU.
Runs measured 15 or 20 s. Times are ms, as p50 / p99. No verified answer was wrong.

## A 1,500-byte MTU

Each column is one run. The new build had the stage trace on, and its run at half the peak followed its overloaded one.

| | Peak, 0.5.0 | Peak, new | Half, 0.5.0 | Half, new |
|---|---|---|---|---|
| Prize, beyond the one-way delay | 814 / miss | 148 / miss | 61 / 998 | 56 / 626 |
| Its p99 at the median replica | miss | 2,023 | 831 | **156** |
| Seal | miss | miss | 735 / 1,895 | 493 / 2,049 |
| Acknowledgement | 204 / miss | 53 / miss | 24 / 122 | 26 / 154 |
| Query | 4,911 / miss | 321 / 9,232 | 18 / 407 | 23 / 1,291 |
| Updates refused; unknown | 8.2%; 1.4% | 13.5%; 0.05% | None | None |
| Identical after the load | 53 s | Not within the generator's timeout | 1.5 s | **12.5 s** |
| Median machine: cores in all; in the replica | 1.39; 0.66 | 1.40; 0.72 | 1.17; 0.58 | 1.23; 0.63 |
| Bytes for an update into each replica | 13.8 | 12.8 | 12.3 | 14.0 |

My script stopped the new cluster before its last run had read the values back.

**Neither build carries the peak on these machines.** The median machine handled 62,000 to 75,000 TCP segments a second, nearly all within its region, and the busiest up to 175,000.
At half the peak, the work outside the replica already takes 0.6 core, as much as at the whole peak with a 60,000-byte MTU.

### Where the time goes at half the peak

From the trace of the new build. The limit is 10 / 58 for a prize, and 238 / 260 for a seal, as [counted before](full-size-0.5.0.md) with the larger MTU.

| | Half of the samples | 90% | 99% |
|---|---|---|---|
| Prize, beyond the one-way delay | 47 | 96 | 1,016 |
| Seal | 465 | 914 | 2,047 |
| A frame from hub to relay, beyond the one-way delay | 4.7 | 21 | 80 |
| A frame from forwarder to leaf | 3.8 | 19 | 298 |

| Mean of a prize | Typical | Slowest 1% |
|---|---|---|
| Batch interval and two ticks | 9.7 | 14 |
| Commit, without the batch interval | 12 | 30 |
| From the origin to the relay | 9.4 | 22 |
| From the relay to the reader | 8.9 | 568 |
| Gaps: waiting for a fetch or for earlier batches | 0 | 1,874 |
| The reader's remote log | 4.0 | 329 |
| The reader's queues and turn | 3.8 | 406 |

| Share of time, median machine | |
|---|---|
| Both cores: user; kernel and interrupts; idle; stolen | 26%; 37%; 21%; 12% |
| Engine thread: computing; waiting for a core; waiting for input | 37%; 32%; 31% |
| Peer thread: computing; waiting for a core. At hubs. | 15%; 33%. 21%; 38%. |
| Remote log: writing and syncing | 51%, with 178 syncs a second. The disk takes 15 MB/s. |

**Why the last were last.** One reader, which lost 67% of its CPU time to its host, has 26% of the slowest prizes and 49% of the slowest seals. Forwarders in its region and in one other queue for seconds before their socket writes,
and others wait for fetches from overloaded suppliers. The hop between regions is the largest stage of none of the slowest prizes.

## A 60,000-byte MTU

The builds alternated at the peak, three times each.

| | 0.5.0, three runs | New |
|---|---|---|
| Prize p99 | 100, 122, 108 | Lost |
| Seal p99 | 479, 580, 535 | Lost |
| Acknowledgement p99; query p99 | 51 to 79; 317 to 961 | Lost |
| Identical after the load, as confirmed by digests | 5.5 to 7.7 s | **Not finished about 15 s after it,** in two runs |
| Median machine: cores in all; in the replica | 1.30 to 1.35; 0.67 to 0.70 | 1.38 to 1.40; 0.70 to 0.73 |

A generator writes its results only at its end, and my script ended each after 50 s, so the new build's latencies are lost. Its third run did not start, because one replica did not answer within 10 s.
Give a run no timeout of its own, and write the results before the wait for convergence.

## Conclusions

- **My guess was wrong: the hubs are not the limit.** Their peer threads compute for a fifth of a core. The datagrams cut the median replica's p99 from 831 to 156 ms.
- With small packets, the limit is the number of packets within a region, and the tail is a few machines without CPU. Fewer bytes and copies to each replica matter more than anything between regions.
- A slow replica needs to stop costing its forwarders and suppliers.
- **The new build may catch up more slowly than 0.5.0** on a machine without CPU. Both MTUs show it, but one machine does not.

## The slower catch-up on one machine: not reproduced

Two regions of 13 replicas on 32 idle cores took 1.5 million updates/s for 12 s, without TLS or delay, while four learners were paused for a part of the time. Each cell has three runs.

| Paused | 0.5.0 | New | New, without `JoinPacer` |
|---|---|---|---|
| 25 to 60%: seconds until identical | Up to 0.10 | Up to 0.09 | Up to 0.10, with QUIC and the other suspects off too |
| 70 to 83%, on a noisy host | 5.2; 5.8; 6.1 | 3.2; 6.4; 7.8 | 4.1; 4.6; 4.7 |

I had suspected `JoinPacer`, which bounds the bulk joins of a turn by time. With six equally paused learners in one cluster, the mean catch-up took 1.07 s with it and 1.08 s without it.

On the 200 machines, the new build's peer threads used 13.5% of a core against 10.7%, and its engine 46% against 44%. Its worst hosts also stole more: 42 to 45% against 37 to 41%.
Less spare CPU time is therefore the unproven explanation. The next run should compare `limits.tcp_only`, and wait 60 s for convergence.
