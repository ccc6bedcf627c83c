# Where the time of the main job goes

**Size.** No cluster of machines was available, so this is not the full size of 200 machines. It is one idle machine with 32 AMD EPYC cores and one
disk. It ran 15 replicas in five regions, the generator and the proxy that adds the peak's round trips and 0.1% loss. Keys and rate are those of the
peak: 30 million, and 2 million updates a second. There was no TLS. A "machine" below is one replica.

```sh
benchmarks/measure_time_shares.py --rates 2000000 --duration-s 60                  # at 8a6bb5bc
benchmarks/measure_time_shares.py --rates 3000000 4000000 6000000 --duration-s 20  # at fd29a4d1
```

Each cell is the median of three runs, with the worst in parentheses. No run had a wrong answer.

| | Preload of 31 million updates | Peak, 60 s | 6 million/s, 20 s |
|---|---|---|---|
| Took | 9.7 (9.7) s | 63.2 (63.3) s | 24.7 (24.9) s, and refused 27% (28%) |
| Limit | 1.2 s | 60.1 s | 20.1 s, with nothing refused |
| Half of the replicas had finished | 9.5 s | 63.2 s | 24.4 s |
| 90% had | 9.7 s | 63.2 s | 24.4 s |
| Long tail, until the last | Under 0.1 s | Under 0.1 s | 0 (0.5) s |
| Acknowledgement, p50 and p99; limit 2.7 and 5.2 ms | | 8 and 31 (68) ms | 69 ms, and refused |
| Threshold excess, p50 and p99; the same limit | | 17 and 191 (203) ms | 103 and 346 (360) ms |
| Sealed answer, p50 and p99; limit up to 265 ms | | 362 and 607 (664) ms | 648 and 1,043 (1,104) ms |
| Engine thread computing, median replica | 82% | 55% | 76% |
| Engine thread waiting for a core | 1% | 2% | 2% |
| Engine thread waiting for input | 17% | 43% | 22% |
| Sending and receiving, on other threads | 13% of a core | 23% | 16% |
| Checkpoints and other work, on other threads | 14% of a core | 13% | 9% |
| Log thread writing and syncing | 17% | 48% | 51% |
| The last replica's engine; its log | 83%; 15% | 53%; 50% | 80%; 48% |

**How the shares were measured.** Every 0.1 s, the script reads each thread's running and runnable time from `/proc`, and the applied updates and the
log's sync time from `/metrics`. A replica has finished when it has applied 99.99% of the phase's updates. Shares count until 90% have finished.
The threads run at once, so only the three engine rows add up to 100%. The third is the remainder of the other two.

**How the limits were counted.**

- Every replica applies every update on one thread. A prefetched lookup and addition took up to 40 ns in a prototype, which gives 1.2 s for the preload,
  and 25 million updates a second. That leaves out decoding and new memory. The preload's own cap of 5 million a second would allow 6.2 s.
- An open-loop run cannot end before its schedule, plus the longest one-way delay of 130 ms. The clock starts at the generator's first update.
  A run of 3 s at 5,000 updates a second also took 2.7 s more than its schedule, so most of the excess does not depend on the load. It was not traced.
- A request waits up to 5 ms for its send interval, and then for one sync, which took 0.17 ms with `dd oflag=dsync`. The disk wrote 2.3 GB/s.
- A seal needs a message to the farthest region and one from there, which take up to 260 ms.

**Why the last ones were last.** There is no tail to explain: the last replica differed between runs, and its shares were those of the median.

## Beyond the peak

| Offered | Acknowledged, million/s | Failed updates | Engine | Log thread |
|---|---|---|---|---|
| 3 million/s | 3.0 | None | 58% | 33% |
| 4 million/s | 3.8 (3.4) | 6% (14%) | 66% | 47% (81%) |
| 6 million/s | 4.4 (4.3) | 27% (28%) | 76% | 51% (55%) |

The run that failed most at 4 million a second had its log thread busy for 81% of the time, and its engine for 53%. Fifteen replicas share one disk here.

## What stands in the way

- **Throughput is bound by the engine thread.** It takes about 255 ns for a new key and 290 ns for an update at the peak, six to seven times the limit.
- **Refusals begin while the median engine is a third idle.** The shares are means over 20 s, and cannot show whether bursts, the disk or the window cause that.
- **Answers mostly wait.** At the peak, the typical threshold answer is six times its limit, and the slowest 1% are over 30 times. The acknowledgement
  accounts for a sixth of that p99. The rest lies between regions. How much of it is the retransmission of lost packets was not measured.

Nothing was tuned.

## The cost of the fixes

Release 0.4.0 ran alternately with each commit, three times. The first column is from the runs beside c92c68e7.

| | 0.4.0 | 8a6bb5bc | c92c68e7 |
|---|---|---|---|
| Preload | 9.5 (12.0) s | 9.7 (9.7) s | 9.2 (9.8) s |
| Peak: acknowledgement, p99 | 26 (65) ms | 31 (68) ms | 32 (79) ms |
| Threshold excess, p99 | 188 (189) ms | 191 (203) ms | 180 (193) ms |
| Sealed answer, p99 | 615 (638) ms | 607 (664) ms | 602 (639) ms |
| Engine thread | 50% (50%) | 55% (55%) | 52% (53%) |
| CPU time of the whole run | 1,528 (1,701) s | 1,587 (1,618) s | 1,513 (1,516) s |

The engine's share is 2 to 4 points higher than in the runs of 0.4.0 beside it. No other cost shows. At 6 million a second, 0.4.0 acknowledged 4.3 (4.1)
million, and fd29a4d1 4.4 (4.3). The workload has no race, no shards and no connector, so it does not measure the fixes for those.

Since e8f10cc4, each replica writes the batches of other regions to disk before it applies them. That commit ran alternately with a5dcd6eb, three times:

| | a5dcd6eb | e8f10cc4 |
|---|---|---|
| Preload | 8.8 (11.8) s | 8.9 (9.4) s |
| Peak: acknowledgement, p99 | 28 (68) ms | 50 (123) ms |
| Threshold excess, p50 | 16 (20) ms | 21 (26) ms |
| Threshold excess, p99 | 194 (201) ms | 203 (261) ms |
| Sealed answer, p99 | 614 (656) ms | 637 (965) ms |
| Engine thread | 50% (51%) | 52% (53%) |
| Log thread | 41% (50%) | 68% (78%) |
| CPU time of the whole run | 1,482 (1,578) s | 1,610 (1,643) s |

No update failed in any run. The log thread is much busier, and all fifteen replicas share one disk here. Rates beyond the peak were not run.

60b2110a adds the checksums of all values in memory. It ran alternately with release 0.4.0, three times:

| | 0.4.0 | 60b2110a |
|---|---|---|
| Preload | 10.3 (12.6) s | 10.5 (10.7) s |
| Peak: acknowledgement, p50 | 7 (9) ms | 9 (9) ms |
| Acknowledgement, p99 | 28 (29) ms | 164 (500) ms |
| Threshold excess, p99 | 179 (186) ms | 310 (479) ms |
| Sealed answer, p99 | 608 (630) ms | 1,026 (1,399) ms |
| Engine thread | 50% (53%) | 55% (55%) |
| Log thread | 43% (50%) | 70% (71%) |
| CPU time of the whole run | 1,526 (1,753) s | 1,663 (1,671) s |
| Failed updates | 0 (0) | 0 (545,982) |

Those failures are 0.5% of that run's updates.

A second series ran 839a7069 alternately with 847ae2e2, which precedes those checksums. The p99 of acknowledgements was 164 (204) against 49 (49) ms, and that of sealed
answers 1,046 (1,157) against 686 (699) ms. CPU time was equal, and no update failed. So one of the fixes between those commits lengthens the tail. Which one was not traced.
