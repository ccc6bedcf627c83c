# Waiting for the remote log

## Problem

A replica applies an entry of another region once it has synced it, or has heard that a member of its region has applied it. On 200 machines, that sync was the largest stage in 39% of the
slowest prizes, at readers that were short of CPU. Their peers had long applied those entries, but only gossip said so, every 100 ms.

## Options

| Option | Rule | Result |
|---|---|---|
| **Frontiers in frames** | Relays and forwarders pass frames on at once, and attach what they have applied. A reader waits for its own sync or its next frame, whichever is first. | Chosen for regions of up to 12 |
| Relays hold frames | A relay passes a frame on once it has applied it, or after 10 ms. The others apply at once, and write every 50 ms. | [Chosen for larger ones](#relays-hold-frames-in-large-regions) |
| Only relays write | As before, but the others omit their writes, and so have a gap until their next checkpoint. | Modelled, not built. A region that loses its relays would apply nothing until a checkpoint. |

All three rest on one rule, which `remote_entries/relays` checks: what a member has **applied** is durable in its region. Reporting what it has only synced fails in the model,
because the start of a checkpoint discards the file.

Two regions of five on kernel TCP, with syncs of 2 to 10 ms and 60,000 updates a second. The remote logs of three readers stall for 50 to 300 ms about once a second. Three alternating runs of 8 s:

| | Prize p99, ms | Seal p99, ms | Cores of all remote logs |
|---|---|---|---|
| Gossip alone | 92, 108, 98 | 228, 284, 256 | 0.21, 0.20, 0.20 |
| Frontiers in frames | 50, 44, 54 | 190, 193, 225 | 0.20, 0.20, 0.21 |
| Relays hold frames | 48, 45, 54 | 223, 203, 228 | 0.16, 0.15, 0.17 |

The median prize took 22 to 25 ms in every run. Holding saves a fifth of the remote logs' CPU time here, and would save more in a region of 40, where a smaller share are relays.
But it puts the relay's engine and disk on every path, and needs a timeout.

Frontiers add no message, timer or wait, and every replica still writes every entry, so the number of copies is unchanged. By calculation they add 530 bytes to a frame of 30 KB on 200 machines.

My first two measurements showed no gain. They paused the whole reader, or stalled its whole disk, and that reader was an origin too, so its own commits probably set the p99. A third had too few stalled readers.

## Relays hold frames in large regions

On 200 machines, each replica still synced its remote file 136 to 300 times a second. That took 6% of a core in its thread, and 4.8 ms of a typical prize, since a write first waits for the previous one.

A relay now applies a frame before it passes it on, and the frame's frontier names just its own entries. Forwarders repeat that claim, and the other members write every 50 ms, or at once if an entry waits.
After a timeout of 10 ms, a relay passes its frames on at once, until it has applied one in time again. A slow disk thus delays one frame, and then costs what it did before.
Busy relays missed that timeout too often, so [both limits are now higher](early-outputs.md).

`measure_large_region.py --replicas-per-region 13 --rate 40000`, in two alternating runs, together with [number blocks](number-blocks.md):

| | Before | After |
|---|---|---|
| Cores of all remote logs | 0.23, 0.23 | 0.13, 0.12 |
| Syncs a second at the median replica, its log included | 107, 123 | 77, 82 |
| Its wake-ups a second | 1,080; 1,205 | 994; 962 |
| Prize p50, ms | 51, 51 | 58, 64 |

The eight cores were saturated, so every thread handoff took milliseconds, and the acknowledgements, which no relay delays, were 5 to 9 ms slower too. The effect on latency is therefore unknown.
In one trace of 70 machines, a typical prize spent 2.6 ms at its relay, and waited 0.4 ms for the reader's write. On 200 machines before, those were 0.2 and 2.6 ms, so the median has gained little.
In the simulator, only the two relays of a region write more than 30 times a second.

## Removing old files

The write job also removed the files that a checkpoint had replaced, and 1 GiB takes 193 to 262 ms. Another job now does, and closes the last handle, which is what frees the blocks.
With an emulated removal of 250 ms, a checkpoint every 3 s and no frontiers in frames, the prize p99 of three alternating runs was 140, 184 and 105 ms before, and 86, 76 and 88 after.
I did not trace the remainder. The files of state deltas are still removed in the write job.
