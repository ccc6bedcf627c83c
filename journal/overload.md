# Overload

**Problem.** Beyond capacity, three replicas took seconds to acknowledge, and timed out far more often than they
refused. On a busy machine, 4 million updates/s offered gave 1.6 million/s at a p50 of 7.9 s.

## Causes

1. **The queue was behind the commit point.** A turn appended up to 16,384 updates but joined about one batch, and three
   origins appended. The excess was already committed, so nobody could refuse it. Byte limits on the request queues, the
   first suspect, cannot bound this.
2. **The queue timeout was 1 s**, so a full queue added a second to every attempt.
3. **The client retried `OVERLOADED` up to 24 times in 10 s.** An admitted update was then often seconds old.
4. **A refusal cost time for each update** of the request, on the engine thread.

## Changes

| Change | Why this form |
|---|---|
| While joins are behind, an origin has at most about 16,384 unapplied updates of its own | It needs no estimate of capacity, and does nothing to a replica that keeps up. |
| A queue that has not emptied for 250 ms drops its oldest requests at 50 ms | A fixed 50 ms timeout would refuse the burst after any slow sync. The idea is that of CoDel. |
| Ten other attempts earn one retry after `OVERLOADED`, with a reserve of 256 | The reserve moves requests off one overloaded replica. An update with an unknown attempt is exempt. |
| A whole request is refused in constant time | |

These four were measured only together. Each row is one run on three replicas of two cores, with 30 million keys.
Latencies are those of acknowledged updates, in milliseconds.

| Commit | Offered, million/s | Duration | Acknowledged, million/s | p50 | p99 | Query p99 | `UNKNOWN` |
|---|---|---|---|---|---|---|---|
| Before, `a549018` | 4 | 5 s | 3.72 | 306 | 1,174 | 573 | 0 |
| Before | 8 | 5 s | 3.59 | 3,944 | 9,519 | 3,828 | 63,781 |
| After, `a6510df` | 4 | 5 s | 3.53 | 58 | 248 | 85 | 0 |
| After | 8 | 5 s | 4.34 | 78 | 148 | 79 | 0 |
| With priority for the own stream, `606c5b7` | 8 | 30 s | 2.70 | 269 | 4,813 | 4,719 | 0 |
| Priority only up to 8 KiB, `94fc140` | 8 | 30 s | 3.82 | 82 | 258 | 99 | 0 |

The "before" rows ran first on a new virtual machine, which is slower, so they do not show a gain in throughput. The
`606c5b7` row shared its machine with another benchmark, and its generator lagged by 1.2 s. `94fc140` also makes the
generator record failures in groups, so that row has two fixes.

## What went wrong on the way

- **Applying the own stream first undid the throttle.** It was added to shorten acknowledgements in large clusters. Own
  batches then never looked late, while other streams starved and session reads waited for them.
- **Always busy is not the same as behind.** A replica refused updates after 500 ms of uninterrupted joins, and a closed
  loop saw refusals at a p99 of 20 ms. A backlog now also needs a stream that is 16 entries behind.
- **Hedges were budgeted by request**, so the reserve could duplicate 4,096 batches of any size. At 24 x 16,000 the client
  library reached 3.9 million updates/s, against 9.0 million for plain RESP. With a cost by size, and other commits in
  between, the figures were 11.3 and 9.6 million.

## Timeouts that came from the client

With 8 million updates/s offered to three local replicas, requests began to reach their 10 s timeout. Urgent sections were the
first suspect, and the connection's limit on unanswered bytes the second. Neither explained it: a build from before the sections
was as slow when the machine was as busy. While the generator measured a p50 of 2.5 s, the replicas answered updates in a mean of
55 to 64 ms. In other runs megabytes of replies lay unread in the sockets, and stack samples showed why.

| Lock | Runtime threads that waited, of 32 | Change |
|---|---|---|
| Routing held the pool's locks while it read a connection's health, which shared a lock with the copy of each request. | 27 and 32 | Health has its own lock. |
| The generator entered each refused update in its ledger under the lock of all lanes. | 25, after the first change | A request's failures are combined first. |

Alternating runs of 5 s, at a load average of 80 to 120 on 32 cores. Each figure is the p50 of acknowledged updates, in seconds.

| Changes | Before | After | Runs with timeouts, before and after |
|---|---|---|---|
| The first | 6.0, 4.3 | 3.1, 1.1 | 1, 0 |
| Both | 7.7, 8.0, 3.5 | 5.4, 2.3, 2.4 | 2, 1 |

The generator lacked CPU in these runs, so they show no gain of the second change by itself, and need repeating on an idle machine.
With three replicas on one core and 4 million offered, the generator kept up: 0.95 million/s were acknowledged at a p50 of 153 ms,
and the rest was `OVERLOADED`, without either change.

## Still open

[Statistics are now shed first](shedding.md).

- Admitted updates wait 50 ms in the queue by design, far above the 10 ms target. Serving the newest first would lower
  that, but would reorder a connection's pipeline.
- The Python client has no budget for retries after `OVERLOADED`.
- Overload was not measured for longer than 30 s.
- The replicas that keep up shed only bulk updates for [a slow one](bugs/slowest_replica_backlog_grows.md).
- The throttle counts updates, not bytes. With simulated updates of 1 KB, overload delayed seals by 3 s, and by over 5 s with slower joins.
