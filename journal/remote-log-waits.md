# Waiting for the remote log

## Problem

A replica applies an entry of another region once it has synced it, or has heard that a member of its region has applied it. On 200 machines, that sync was the largest stage in 39% of the
slowest prizes, at readers that were short of CPU. Their peers had long applied those entries, but only gossip said so, every 100 ms.

## Options

| Option | Rule | Result |
|---|---|---|
| **Frontiers in frames** | Relays and forwarders pass frames on at once, and attach what they have applied. A reader waits for its own sync or its next frame, whichever is first. | Chosen |
| Relays hold frames | A relay passes a frame on once it has applied it, or after 10 ms. The others apply at once, and write every 50 ms. | `experiments/relays-hold-frames.patch` |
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
But it puts the relay's engine and disk on every path, and needs a timeout. It is worth a run on 200 machines if their syncs become the limit.

Frontiers add no message, timer or wait, and every replica still writes every entry, so the number of copies is unchanged. By calculation they add 530 bytes to a frame of 30 KB on 200 machines.

My first two measurements showed no gain. They paused the whole reader, or stalled its whole disk, and that reader was an origin too, so its own commits probably set the p99. A third had too few stalled readers.

## Removing old files

The write job also removed the files that a checkpoint had replaced, and 1 GiB takes 193 to 262 ms. Another job now does, and closes the last handle, which is what frees the blocks.
With an emulated removal of 250 ms, a checkpoint every 3 s and no frontiers in frames, the prize p99 of three alternating runs was 140, 184 and 105 ms before, and 86, 76 and 88 after.
I did not trace the remainder. The files of state deltas are still removed in the write job.
