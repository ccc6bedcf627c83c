# Urgent sections first

## Problem

On 200 machines at peak, a region that was cut off for 6 s caused 1.9 million refusals, and answers were normal 18 s after the
heal. A prize or a seal waited behind 90 MB of statistics.

## Design

The stream table advances with the urgent sections, so the protocol is unchanged. `state/sections.rs` owns the queue of bulk
sections, and lists the rules. Five of them differ from the first design:

| First design | Built | Why |
|---|---|---|
| A token is the urgent frontier. | A stream with over 16 queued sections has two positions in it. | Every session's next read of a counter would have waited for the whole backlog. The second position is an alias of the stream, so clients join it like any other. |
| A token has no issuer while bulk is queued. | Every query also waits for its replica's own token. | At peak the queue is often not empty, and a client sends extra probes without an issuer. |
| An origin defers its own batches too. | It joins them whole. | Acknowledgements and unapplied dots then need no rule. |
| A writer's dots can alternate between sections. | A writer stays urgent after its first urgent increment. | Each change of section costs 9 bytes and a run, and a window has 4,096 runs. The price: such a writer's plain counters are urgent too. |
| An acknowledgement covers the origin's state. | During a replay, it covers nothing new from other regions, and redundant updates are logged. | Origins and learners were seconds apart, so queries blocked in every region. |

A full queue, or one that has not been empty for 30 s, is emptied, and deferral is suspended. Checkpoints and state deltas thus
keep working at a replica that is always behind.

`tools/models`, `batch_sections`, found no violation in 9,385,699 states of two streams with two batches, or in
300,000 random executions with three. Each of 11 mutants has a counterexample. One needed an invariant of its own, since only a third
replica could observe its fault.

## Simulated

A region of 40 and four of 6, 2 million updates a second, cost 80, the large region cut off for 6 s, one seed. No run refused an
update. The times are p99 of the requests of the first second after the heal, so they are about the time to recover.

| Joins | Cores | Threshold excess | Seal | Plain threshold |
|---|---|---|---|---|
| Whole batches | Shared | 3.0 s | 3.8 s | 3.0 s |
| Urgent first | Shared | 2.5 s | 3.0 s | 3.0 s |
| And the backlog's bulk after its transfer | Shared | 1.0 s | 1.4 s | 3.5 s |
| The same | One for packets | 2.9 s | 3.4 s | over 5 s |

**Urgent sections alone gain little.** The transfer of a backlog costs about as much CPU as its joins, and urgent sections wait for it.

## On one machine

Fifteen replicas in 3 regions at 800,000 updates a second, a cut of 6 s, on a busy machine of 32 cores. With whole batches (one run),
the p99 of the second of the heal was 786 ms for thresholds and 950 ms for seals. With urgent sections it was 557 and 852 ms, and
in a run at twice the machine's load, 885 and 1,835 ms. No run refused an update. The differences are within the noise.

## On 200 machines

Peak load, one run of each build, on two sets of machines. The region is `ap`, with round trips of up to 260 ms. A cut and a heal
each take 1.5 to 4.4 s to reach every machine, so the cuts differ. Other changes landed between the builds, and the last two logged traces.

| Build | Cut | Refused | Thresholds, seals normal after | Bulk joined at the median replica after |
|---|---|---|---|---|
| Urgent first | 7 s | 61,000 | 13 s, 16 s | |
| And transfer first, origins as leaves, narrow acknowledgements | 6 s | 3.2 million | 7 s, 9 s | 33 s |
| And cheap waits, one order of joins | 10 s | 142,000 | 9 s, 12 s | 14 s |

**The target of 3 s and no refusal is missed,** and the simulator is far too optimistic: it has no queries with tokens, handshakes or
page faults. In the last run, a failure group lost power and returned after 8 s. No update was refused, the worst acknowledgement
p99 was 164 ms, and answers were normal from 2 s after the loss, except in two single seconds with an excess p99 of 279 and 311 ms.

What the runs showed:

- **Waiting queries took the engine.** Every turn checked up to 1,024 of them, and hot keys woke them. A backlog of 150 MB barely
  shrank for 20 s. With backoff and larger slices, it shrinks by about 45 MB a second.
  But the backoff added up to half to each wait of over 20 ms. Queries are now indexed by a position that they wait for, so a turn
  checks one for each stream. The index has not run on real machines.
- **A cut leaves small gaps**, which run out of routes before the heal. Every member then fetched those streams from their region,
  890 MB for about 24. That was a side effect of using the tree for small gaps too. A gap now starts again when it becomes a backlog.
- **Fetches queue in the transport during a cut**, and each was answered with the whole backlog: up to 12 copies of a stream. A fetch now
  ends near the known target, and a repeated one is small. The simulator drops messages in a cut, so it did not show this.
- **Updates in the cut region waited 4 s for a batch.** The probable cause is the send window, which shrinks while frames are
  late. It is now constant during a replay.

The last two changes have not run on real machines.

## Not built

- **Fetching urgent sections before bulk ones** would move a tenth of the bytes first, and is probably what meets 3 s. But a second cut
  would leave a whole region with a frontier whose batches nobody there has: no checkpoint, no state delta, and no restart until
  the heal. A sound form would preview urgent sections without advancing the table, which needs a second set of watermarks.
- **Forwarders as leaves** of the replay tree: the seal p99 of the second after the heal was 4.1 s against 4.2 s, with one core for packets.
