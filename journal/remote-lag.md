# A lagging link closes no local stream

## Problem

On a link that was too narrow, mirrors closed healthy origins of their own region, and the successors refused rounds with `not_admitted`.
The members of a region fetch a late region's entries separately, so their global watermarks differ, and stand still for seconds.

Two rules assumed that such a difference is the fault of the origin:

- A mirror closes a stream whose announced watermark trails its own for 0.7 s. An origin announces the watermark of its peers less 20 ms, which never suffices while that stands still.
- An origin that has announced the watermark of its peers accepts no sealable update until it has reached it.

## Decision

Both rules ignore the global watermark while it trails the regional one by over 300 ms, at the mirror or at the best origin respectively. Seals then wait for the link
in any case. The regional watermark and the timestamps are judged as before, and an origin that was behind on applying still announced the watermarks of its peers, until [heals showed the cost](heal-queues.md).
The spanning region keeps its rules.

In the scripted test `roles::remote_lag`, the change of the first rule alone still refuses rounds.

## Measurements

Two regions of three on kernel TCP, with 100,000 updates a second on a link of 6 Mbit/s, about 70% of the traffic, for 15 s. The transport had no backpressure, so the link collapsed in every run.

| One run each | Closes applied, at six replicas | Refusals | Acknowledgement p99, ms | Seals over 10 s |
|---|---|---|---|---|
| Before | 30 | 740 | 123 | 57% |
| After | 0 | 0 | 11 | 78% |

**The cost:** while the link lags, a seal waits for the origin that fetches last, and no longer for the first.

## Left

An origin that lacks for 2 s what most of its region has applied still gives up its role, whatever the cause. My first test stalled one for longer, and failed for that reason.
