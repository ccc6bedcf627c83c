# The engine's cost, on a new store and on an old one

**Problem.** An aged store had a threshold p99 of 96 ms at peak, against 14 ms when new. On 200 machines, engine turns took up to 484 ms.
This continues [checkpoints on an old store](endurance.md) and [cheaper joins](cheaper-joins.md).

Unless a row says otherwise, figures are from builds without link-time optimization, on cores that shared their caches with a load average of 40 to 110.
Such an engine needs 400 to 490 ns an update, where a release build on an idle machine needs 280. It thus stands for a slow machine.

## What makes an old store slow

I expected long turns. A build that timed each stage of a turn ran three replicas with an hour of tallies and rounds, at 1.8 million updates a second for 170 s.
No turn took over 24 ms of CPU time, and those near it only joined and validated full batches. But the acknowledgement p99 of each second followed the background work:

| Background work | Engine thread, cores | p99 of each second, ms |
|---|---|---|
| None | 0.88 | 10 to 30 |
| Eviction | 0.95 | 20 to 130 |
| Eviction and a checkpoint | 1.0 | 80 to 300, with refusals |

So the tail is a queue. A checkpoint takes a fifth of the engine and eviction a tenth, and with their own threads the process needs both of its cores.
The remedy is to make that work cheaper, and to let it yield.

A turn now logs `cpu_ms` beside its duration, and is logged from 20 ms of CPU time. The difference is the host's share.

## What each change gains

| Change | Its own gain |
|---|---|
| A table gives the stamp of an entry in a checkpoint. | The binary search over up to 128 epochs took 3 to 4.6% of the samples of a process during a checkpoint, which was a third of the scan. It is gone from the profile. |
| A small tally is encoded without a cursor. | 0.30 to 0.19 s for each checkpoint of 600 MB |
| After a chunk that LZ4 shrinks by under a tenth, the next 15 are stored as literals, which is a valid block. | The checkpoint thread takes 1.02 s for that checkpoint instead of 1.52, and the file grows by at most 2.7%. LZ4 saved 5% of a checkpoint, and 1.5% of a cold file of tallies. |
| Evicted keys are released in the order of their entries, instead of that of their hashes, and prefetched. | The release fell from 5.4% of the engine's samples to 1.8%. |
| Eviction that is not urgent yields while received batches wait. | Not isolated from the row above. With both, 0.1 million attempts were refused in that run instead of 6.8 million, and the threshold p99 was 91 ms instead of 140. But the cores were also about 18% faster in the second run. |
| The batches of a truncation are freed in steps. | On a new store, truncation was the longest stage of any turn, with 7 and 17 ms. With the change, it never reached 6 ms on the old store. |
| The residencies of a keyspace are initialized by chunk. | Not timed. The first residency at a high index wrote up to 80 MB in one turn, which fits the turn of 105 ms that 0.3.0 had as eviction began. It now writes at most 2 MiB. |
| Residencies and the filters of cold files are prefetched, and a filter is tested without branches. | The filters took 3.5 of 18 s of a start with ten files, and are gone from its profile. The gain of the residencies is not measured. |
| A second thread reads and decompresses the checkpoint at a start. | It takes 1 s of 16 off the main thread. |
| A digest collects its keys in lists of 4,096, instead of one that doubled to 45 MB. | Each digest of the old store had several turns of 20 to 29 ms. One digest with the change had none. |
| A fill needs no temporary buffer. | `measure_fills`, medians of three alternating runs: 166 to 139 ns with 4 slots, 193 to 147 with 16, and 267 to 214 with 64. |
| Validation records a fill with one hash lookup instead of two. | Not timed. The two took 6% of the engine with mostly rounds. |

## Results

All are release builds of `7caa820c`, which lacks only the change to digests, with three replicas of two pinned cores and no TLS.

`benchmarks/measure_endurance.py engine --time-scale 0.35` ran on an idle machine, alternately with 0.3.0. **No target of the engine's cost is met, and none is closer.**

| Three runs of 21 s | Target | 0.3.0 | `7caa820c` |
|---|---|---|---|
| The peak's mix, ns an update | 125 | 293, 298, 293 | 288, 284, 304 |
| Its process, cores | | 1.05, 1.05, 1.04 | 1.02, 1.00, 1.05 |
| Only tallies, ns | 200 | 442, 453, 448 | 455, 439, 430 |
| Their acknowledgement p99, ms | | 38, 22, 38 | **629, 722,** 41 |
| Those not acknowledged | | None | **0.49%, 0.01%,** none |
| Mostly rounds, ns | 300 | 797, 797, 826 | **930, 850, 887** |
| Their rate, million a second | | 1.24, 1.24, 1.20 | 1.06, 1.16, 1.11 |

The last two mixes fill the engine, and there this release is worse. The likely cause is the share that checkpoints and eviction now keep, where 0.3.0 let its log fill and then refused everything.
In 12 s of rounds on a new store, before either is due, the two were equal within the noise of a busy machine: 0.84 to 0.99 million a second against 0.86 to 0.96.

The old store had the tallies and rounds of **65 minutes** at peak in the first column, and of 72 in the last. It was restarted for each run, so its log grew into new segments, whose zeros count as writes.
These are single runs at peak, on cores of their own in a machine with a load average of 20 to 160. No answer was wrong.
UUID names, an age of four hours and runs of 30 minutes were not measured, and 0.3.0 did not run on this store.

| Memory limit; duration | 8 GiB; 180 s | 4 GiB; 180 s | 24 GiB; 130 s |
|---|---|---|---|
| Not acknowledged | 0 | 0 | 0 |
| Attempts that the client library repeated | 0.07% | 0.4% | 0.08% |
| Threshold p99; sealed p99, ms | 42; 78 | 83; 120 | 37; 77 |
| Engine, ns an update | 349 | 369 | 340 |
| Disk writes of the busiest replica, MB/s | 44 | 42 | 39 |
| Highest resident memory, of the limit | 41% | 80% | 17% |
| Turns over 20 ms of CPU time under load | 0 | 0 | 0 |
| Equal digests confirmed after, s | 11 | 15 | 14 |

A new store on those cores had a threshold p99 of 28 ms at a load average of about 150. Seconds of the old one without background work had about 10 ms, as a new store has on an idle machine.
So age multiplies it by 1.3 to 8, depending on the comparison, and the target of 1.2 is missed. A replica that was killed at peak served again 14.9 s after its start, and every update was acknowledged.

`benchmarks/compare_valkey.py --duration-s 3 --cases updates` gave 12.1, 11.5 and 10.8 million updates a second through the client library. Valkey 9.1.0 had 0.41, 0.51 and 0.38, and 0.58 in its best trial,
of which the median is 20 times. A new store had 61 bytes a key and 6.1 bytes an update into each replica, and took 50,000 updates a second on one key beside the peak.

## Not kept

**A pause between turns** (`experiments/pause-between-turns.patch`). Wake-ups are a fifth of the engine's samples. In this variant the engine sleeps after a turn without being woken,
so that turns are fewer and larger. One process changed its variant each second, at 1.4 million updates a second. Figures are medians of six to eight seconds.

| Pause | Process, cores | Engine, cores | Acknowledgement p50, p99, ms | p99 during a checkpoint |
|---|---|---|---|---|
| **None** (chosen) | 1.16 | 0.68 | 5.1, 8.7 | 16.1 |
| The busy time, up to 250 microseconds | 1.11 | 0.65 | 5.4, 9.2 | 13.3 |
| The busy time, up to 500 | 1.08 | 0.66 | 5.4, 12.0 | 13.8 |
| Always 500 | 1.05 | 0.63 | 5.6, 10.2 | 13.3 |
| Twice the busy time, up to 1,000 | 0.99 | 0.60 | 6.5, 10.8 | 12.3 |

It buys CPU time with latency at every hop, and does nothing in a saturated engine, which never sleeps. The last column favours it, but single seconds varied by more than that.
It was not run on machines with two cores, or with closed-loop clients, which it would slow.

**Scheduler settings.** Time slices of 100 to 300 microseconds for the log and network threads, `SCHED_BATCH` for them, and `SCHED_IDLE` or other slices for the background
threads all gave a p99 of about 10 ms on a new store, like the default. Few of those seconds had a checkpoint.

**Fewer checkpoints,** on paper. A region of three writes two for each 68 s of peak, and its log then spans at most 88 s. Spacing them evenly needs as many for that span.
Only a fuller log would save some, and that is the reserve for an overload.

## What remains

- **The joins.** With link-time optimization, no function but validation (10%) has over 6% of the engine. The two hashes of a name took 5 ns when [last measured](cheaper-joins.md).
- **A start** takes about 9 s of CPU time on its main thread with link-time optimization, before these changes, with a flat profile. Faulting the tables in takes another 4 to 5 s on a second thread.
- **A digest** of that store took 16 s. Its threads mostly miss the cache on the names and cells of their keys, which packing them into one buffer might lower by a quarter.
- **Disk writes** are the log (8 to 13 MB/s, depending on how many peers a replica mirrors), the checkpoints (about 15), the cold files (about 5) and the zeros of a growing log. Reaching 20 needs a checkpoint of only the changed keys, and so a new format.
