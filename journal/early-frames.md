# Frames that skip their tick

## Problem

At 500 wins a second, a prize reached another of three replicas in 4.2 ms at the p99, against 1.9 for Valkey. An origin sent at most one frame every 3 ms.

## Decision

An origin or a hub joins a batch before its frame is due, so it sees whether that fires a trigger or closes a key. If so, it sends the frame at once. No message says so, and validation predicts nothing.

Each queue may send one early frame a tick on average, and eight in a row. A denied request empties that budget. At the peak nearly every batch closes a key, so no request succeeds, and the
frames are as before. Between these loads, a queue sends at most twice as many.

| Rejected, without being built | Why |
|---|---|
| Skipping the tick for every urgent batch | Every win is urgent. |
| An ordinary token bucket | It doubles the frames at the peak, where CPU is scarce. |
| Borrowing from later ticks | It delays the heartbeats that the seal waits for next. |

## Measurements

Three replicas of two cores on tmpfs, in three alternating runs of 4 s. The machine's other cores were overloaded, which shows in the acknowledgements. Times are ms.

| Wins a second | | Prize p50 | Prize p99 | Acknowledgement p99 |
|---|---|---|---|---|
| 500 | Before | 1.98, 1.94, 1.71 | 5.1, 6.6, 4.4 | 3.3, 4.9, 2.0 |
| | After | 1.67, 1.50, 1.33 | 4.9, 5.3, 2.6 | 5.1, 4.0, 2.3 |
| 20,000 | Before | 1.93, 2.09, 1.65 | 5.9, 7.4, 4.5 | 11.4, 10.1, 4.2 |
| | After | 1.59, 1.26, 1.17 | 6.8, 4.6, 2.1 | 9.3, 7.2, 2.7 |

Only the last pair was calm enough to show the p99. There, a prize follows the acknowledgement by 0.3 ms instead of 2.4.

With one region's share of the peak, 425,000 updates a second on two regions of three, all replicas used 4.36, 3.92 and 4.31 cores before, and 4.05, 4.47 and 4.03 after.

Beside Valkey, with the data on a shared disk, three alternating runs of `compare_peers.py --rows prize` gave these p50 / p99:

| | Prize | Acknowledgement |
|---|---|---|
| latchdb | 2.2 / 7.3; 2.4 / 6.2; 2.0 / 3.2 | 1.8 / 14.2; 2.0 / 7.3; 1.6 / 3.8 |
| Valkey | 1.6 / 7.4; 1.9 / 6.8; 1.5 / 3.6 | 2.4 / 10.9; 2.9 / 12.4; 2.1 / 8.9 |

The busy machine set the p99 of both. At the median, latchdb's prize follows its commit by 0.4 ms. Valkey's precedes its acknowledgement, since it shows an event before two disks have it. Only that would close the rest of the gap.

## Left

The peak gains nothing: there, shorter waits need more frames. The batch interval also remains, since a batch is known to be deciding only after its commit.
