# Cold data

At the benchmark's peak the store grew by 43.5 MiB a minute, so a replica refused wins and rounds within an hour.

| Source | Bytes each | MiB a minute |
|---|---|---|
| Final rounds | 1,000 | 17.9 |
| Closed rounds instead, while a region is down | 1,504 | 26.9 |
| Feed events | 88 | 1.6 |
| Acknowledgements | 5 | 0.1 |
| Tally event IDs and the benchmark's probe keys, by subtraction | | about 24 |

## Options

| Option | Outcome |
|---|---|
| Evict whole keys, and load one before any update | Not built. Every replica would read from disk for each win of an idle player, in the order of the log. |
| Keep a stub for every evicted key | Not built. Memory would still grow by about 2.6 MiB a minute. |
| A filter of each tally's evicted event IDs | Not built. It takes about 16% of what it replaces, and a false positive still needs a read during a join. |
| An embedded key-value library | Not built. Its I/O would bypass the simulated file system. |
| A value is the join of its part in memory and its newest record on disk | Chosen. Joins need no read, and a crash at any step only leaves a part in both places. |

A tally's stub knows the total of its record, and the events since. The true total is between the greater and the sum, so a trigger
needs a read only when its threshold is in that range. At peak that was about 280 reads a second, queries included.

Files are merged by size tiers with a factor of 4. Damage is repaired by copying a peer's whole state: replicas evict
independently, so no peer has the same block.

## Wrong guesses

- Nothing was freed while a scan ran, because scans are short. At peak, checkpoints ran back to back, and one run refused 19.3 million
  updates. Now only the entries that a scan has yet to report stay.
- Urgent eviction took every tally, however small. In the same run it spent its batches on keys that freed almost nothing. They now
  leave only after a rotation that freed less than a batch.
- `closed_key_count` ignored evicted keys, although some are not final. The simulator found it. Each flush now records its count.
- A measurement of memory every 20 ms was to pace a repair. With four chunks a turn, a replica with a limit of 8 MiB finished at up to 10.4.

## Measurements

`benchmarks/measure_cold_data.py`, three replicas on one 32-core machine with a load average of 30 to 110. One run each.

| | 64 MiB limit | 2,450 MiB limit |
|---|---|---|
| Data | 256 MiB of rounds, 300,000 other keys | 612 MiB of rounds, 30 million other keys (1,684 MiB) |
| Load | 200,000 updates/s for 60 s | 2,000,000 updates/s and 500,000 queries/s for 150 s |
| Refused updates, wrong answers | 0, 0 | 0, 0 |
| Store under that load | 44 to 50 MiB | about 1,790 to 1,959 MiB |
| Read of a cold key, not in the page cache: p50, p99 | 0.39, 4.6 ms | 0.32, 3.3 ms |
| Restart | 1.6 s | 9.0 s (8.3 without cold data) |
| Repair of an empty replica | 13.4 s (7.6 on an earlier build) | 13.4 s (6.0 without) |

At 64 MiB there were 6 to 15 files, with 1.2 MB of filters and indexes for 288,000 keys. Flushes wrote 270 MB and merges 660 to 810 MB:
a write amplification of 3.5 to 4. While rounds were loaded at 30 MB/s, the store reached 72 MiB, and 87 in another run. An earlier build replayed the whole log for 11 s and reached
120 MiB. Since then, a replica checkpoints once it has flushed more than it has in memory, but a replay still does not wait for eviction.
With 12 times the limit, the store settled at 43 MiB and a restart took 1.1 s. The process took about 300 MiB, because logs and caches are
outside the limit. So are the buffers of a state delta: in that run the source of the repair reached 988 MiB, and its receiver 782.

The larger run is too short to show that memory is flat: two replicas were shrinking at its end, and one still grew by 15 MiB a minute.

While a region is down, a closed round leaves a stub of 108 bytes, or 1.9 MiB a minute at peak. With a limit of 4 GiB and 30 million keys,
the first refusal would come after about 17 hours. That is computed, and needs about 3 GiB of disk for each hour, and as much for merges.

## A heal during eviction

On 200 two-core machines at peak, with 30 million keys in a limit of 2,450 MiB, a cut of 5 minutes converged after 21 s, against the promised 10.
Installations of the same 97 MB took 2.3 s on one replica and 6.8 s on another. One of 278 MB took 9.9 s, with the engine thread idle for half of it.
Scans took up to 4.4 s, and nothing is installed before they end.

| Cause | Change |
|---|---|
| Installation paused whenever eviction was urgent, from 75% of the limit. Under load the store is at 73 to 80%. | It pauses 8 MiB below 88%. Refusals start at 90%. With a limit under about 64 MiB, it still pauses at 75%. |
| From 70% on, a turn installed one chunk instead of four, and started a thread for it. | Only within 8 MiB of that ceiling |
| Eviction and merges took up to half a core during the repair. | They wait until the repair ends, or until the store is within one batch of the ceiling. |
| Cold files were scanned by the low-priority threads that also flush and merge. | State deltas have their own threads, at normal priority. |
| 32 queries got `LAGGING`. A test reproduces that with a wait that ends while its key is being read. | A query waits up to 250 ms longer for the read. |

`benchmarks/measure_repair.py heal` with 2 regions of 3 replicas, 6 million keys, a limit of 500 MB and 800,000 updates/s, at a load average of 50 to 150:

| Cut | Build | Installation | CPU of each replica | Converged after |
|---|---|---|---|---|
| 40 s | Before | 0.7 to 0.9 s | 1.0 s | 1.8 s |
| 40 s | After, two runs | 0.5 to 0.8 s in the first | 1.0, 1.0 s | 2.6, 2.3 s |
| 70 s more | Before | 1.5 to 1.9 s | 1.9 s | 3.8 s |
| 70 s more | After, two runs | 0.7 to 0.9 s in the first | 1.3, 1.4 s | 1.8, 2.6 s |

The changes were not measured separately. Equal digests were confirmed about 1 s after convergence in seven runs, and 5.4 s after it on the
200 machines. In two local runs that took 65 and 123 s. In only those two, the generator had dropped 40% of its queries, and it requests digests
after its own backlog, so it is the likely cause. A repetition did not show it.

A tally that was evicted here still needs a read if a delta repeats its events and a threshold is in range. Those reads share a queue with queries.

## Checkpoints in rotation

A holder whose log was filling asked every member of its region for a checkpoint at once. It now asks the eighth with the
oldest ones, and all only when the log is nearly full. The first chunk, of up to 10 MB, is encoded by the checkpoint thread, and a checkpoint
that nothing waits for takes a ninth of the engine thread instead of a third. The effect on latency has not been measured.
